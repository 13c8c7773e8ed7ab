# A restored cluster probed though it had been paused

- **Found by** an independent model, reading the code.
- **How it showed:** Pauses and lower budgets made since the backup were gone.
- **Cause:** Only the probers knew of them, and they told only of exclusions.
- **Fix:** The catalog dates each pause and budget, of the cluster and of each vantage point. Probers keep those on disk, and a restored cluster adopts the ones that are later than its own and that restrain, before that prober's first lease. A removal comes back as a pause. To restore paused was rejected: after most restores nobody would be watching the network.
- **Test:** `TestARestoredClusterLeavesAPausedProberPaused`, `TestAProbersMemoryOnlyRestrainsAndOnlyIfItIsLater`.
- **Cost:** A prober that was down when a pause ended brings it back. `status` says so, and `resume` ends it.
- **Left:** Nothing can bring back what no returning prober remembers.
