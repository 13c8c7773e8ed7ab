# A server erased the last copy of a lost shard

- **Found by:** an independent model, reading the code. Another then showed it on the running cluster.
- **How it showed:** A shard moved, and its new holder lost its disk within 10 s. `status` named the old copy as the best one left, and 15 s later it was gone.
- **Cause:** A copy that had moved away was dropped by a timer.
- **Fix:** It is kept while the shard has no leader.
- **Test:** `TestTheLastCopyOfAShardThatMovedAwayIsKept`.
