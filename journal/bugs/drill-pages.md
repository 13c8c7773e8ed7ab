# A restore drill paged for every vantage point

**Found by.** A tester, a model.

**How it showed.** A backup was restored on a spare machine with production's settings and another key, as the manual advises. After 70 s the real pager got a critical "is cut off" for sites that were probing.

**Cause.** With another key the drill cannot reach production, so it took itself for the only cluster.

**Fix.** A restored cluster sends nothing, and takes no vantage point for silent, until it has heard a prober. One that has no vantage point that should be probing does not wait.
Going by the change of key would be narrower, but a cluster that was never restored does not record its key.

**Test.** `TestARestoredClusterIsQuietUntilItHasAProber`.

**Cost.** A real restore that no prober can reach pages nobody. `status` shows it, to the operator who has just made it.
