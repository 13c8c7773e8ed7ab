# The race detector crashed in the client's tests

**Found by.** CI, and an independent model that reproduced it.

**How it showed.** `go test -race ./client` died with SIGSEGV inside the detector now and then.

**Cause.** The fake servers waited on `time.After(0)`. Inside a `synctest` bubble, Go 1.26 runs a timer that is already due on the caller's thread, with one race context
for the whole bubble, so two at once corrupt it.

**Fix.** The fakes in `client` and `internal/server/link` make a timer only for a wait above zero. Every other timer that runs in a bubble was read, and none can be zero.

**Test.** No test can show a crash of the detector at will. In that model's runs of the same change on 0.1.0, 14 of 24 batches of 600 failed before, and none after.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
