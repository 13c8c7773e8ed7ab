# A server led shards from an old catalog

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** With only the link to the catalog's leader cut, a server stayed ready, 236 paths of a new event had no state, and probing went on for 30 s after a
`pause`.

**Cause.** Nothing said how old a server's copy of the catalog was.

**Fix.** Each server reads the catalog twice a second. One that cannot yields its shards and withdraws its leases, and answers carry a watermark. [The
catalog](../catalog.md) has the rest.

**Test.** `TestAShardLeaderThatLosesTheCatalogYields`, `TestWithoutTheCatalogNothingIsProbedOrCurrentUntilItIsBack`, `TestAnEventIsNotCompleteWhileAShardIsBehind`.

**Cost.** Probing stops after 3.5 s without the catalog.

**Attempts that failed.** Yielding alone does nothing when there is nobody to yield to, and a paused policy is ignored since probers take only newer ones.
