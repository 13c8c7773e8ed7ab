# After a restore, an outage of 21 s was 360 minutes dark

**Found by** an independent model, testing the running cluster.

**How it showed.** A backup with an open event was restored six hours later.

**Cause.** A round counted until it closed, watched or not.

**Fix.** A long gap that all the paths share counts as unknown. It now gives 0.3 minutes. A cap at 30 minutes was tried first, and gave 30.

**Found again** by another model. A pause of 100 s made a hole of half a minute 2.2 minutes dark, if one prober was already dead, one vantage point was only imported, or one prober came back 6 s late.
The rule read the gaps as they are shown, which are the 20 costliest, grouped by reason and time, and wanted one with all the paths.
Now each path goes by its own vantage point's lapses, which the shards give whole.

**Tests.** `TestTimeThatNobodyWatchedIsNotCountedAsDark` and `TestAReportDoesNotCountWhatAPathsOwnProberDidNotWatch`.

**Cost.** One more question to each shard, for a report that has a round to read. A path that alone is excluded, or whose IP version alone cannot be probed, is still counted as it was last seen.
