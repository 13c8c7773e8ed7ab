# A prober's batch could outgrow a sync

- **Found by:** an independent model, from reading the code.
- **How it showed:** in a unit test only: 40,967 results that had piled up went into one request. It was not tried on a running prober, which would need a budget of tens of thousands and a call that hangs.
- **Cause:** requests were bounded by leaving whole batches out, but a batch held all results since the last. One past the server's 16 MiB would be refused for ever, with all that came after it.
- **Fix:** `seal` makes batches of 4,096 results at most. One that an older prober has already spooled is not split.
- **Test:** `TestResultsThatPileUpGoInRequestsOfBoundedSize`.
- **Cost:** none known. The protocol is the same.
