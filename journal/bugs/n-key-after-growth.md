# A grown cluster never became ready once it had a key

**Found by** an independent model testing the operator's tools.

**How it showed.** After `servers add` on a cluster without a key, and a restart with one, no server was ready unless every `peers` named the added one.

**Cause.** The roster stores each member's URL, with the scheme that it had when it was added.

**Fix.** A server makes each member's URL from its address and its own settings.

**Test.** `TestAServerThatWasAddedWithoutAKeyIsReachedWithOne`.

**Cost.** None.

**Attempts that failed.** None.
