# A test of the client deadlocked

**Found by.** An independent model repeating the tests.

**How it showed.** `TestOneServerThatIsNotReadyDoesNotSpeakForTheCluster` hung in 1 run of 83, and 1 of 400.

**Cause.** The test's `Dial` blocked for good once its fake server had closed.

**Fix.** It returns `net.ErrClosed`.

**Test.** That test, repeated.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
