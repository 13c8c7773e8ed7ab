# A server's start filled 16 GiB

**Found by.** An independent model, testing the running cluster.

**How it showed.** With a list of 20,000 destinations, 34 starts of 55 took 16 GiB and did not listen for 22 to 30 s. With no list, 2 of 494 did.

**Cause.** To ask for huge pages, the server grew its heap with `make([]byte, size)`, and expected that to touch nothing. The runtime clears the whole block if any page of it has been used before, which reading a list makes likely. `eval` had its own copy of the mistake.

**Fix.** The block is grown by `strings.Builder`, which never clears it. `eval` uses the same function.

**Test.** `TestTheAdviceTakesNoMemoryAndCoversLaterAllocations` now uses and frees some heap first. It would also show a Go release whose Builder began to clear.

**Cost.** None.

**Attempts that failed.** None was tried. Giving the advice earlier would only have made it rarer.
