# A join token of another key cost a prober its certificate

**Found by.** An independent model, reading the code.

**How it showed.** A prober that was started once with the wrong cluster's token could not go back to its own without a new token that named it.

**Cause.** A new key is saved before it is signed, so that a crash cannot leave the name taken. It was saved over the old key and certificate.

**Fix.** It waits in a file beside the identity, which is replaced only once the new certificate has come.

**Test.** `TestATokenOfAnotherKeyDoesNotCostAProberItsCertificate`.

**Cost.** After such a mistake, `identity.pem.new` stays behind, with a key that nobody has signed.

**Not done.** Offering the old key to the new cluster needs no second file. But a cluster gets a new key when secrets may have leaked, and the prober's may be one of them.

**The same mistake elsewhere.** A prober that enrolled again, as after a restore, saved no key beforehand. Another model showed that on a full disk it took its name with a key that it then lost.
It now uses the same file, and so does not enrol until it has room (`TestAProberThatCannotSaveANewKeyDoesNotTakeItsNameWithIt`).
