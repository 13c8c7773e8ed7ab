# After an accepted loss or a salvage, vantage points lost the common destinations

- **Found by:** two independent models, testing the running cluster.
- **How it showed:** A vantage point of an emptied shard tracked its own 2 destinations and none of the 20 common ones. From an old copy, it lacked 5 that had been added and probed 5 that had been removed.
- **Cause:** Only a vantage point that the shard had never had got the list, and any `--vp` edit brought it first. Edits that the catalog had forgotten were skipped.
- **Fix:** Each shard leaves a roll in the catalog, and remembers which of its destinations are common. A leader that finds the shard behind either logs the difference.
- **Test:** `TestAShardThatHasGoneBackEndsWithTodaysCommonList`.

See [a shard that starts afresh](../afresh.md).
