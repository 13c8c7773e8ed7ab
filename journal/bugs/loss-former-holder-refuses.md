# After an accepted loss, a former holder refused every read of the shard

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** A voter said "this server does not hold that shard" and failed `/readyz`, still after a minute.
- **Cause:** A server refuses a copy that is less than it once was, since that has moved away. It measured that by the count of entries, which a loss sets back.
- **Fix:** It goes by the index in the log, which a loss moves on. The exception for leaders is gone.
- **Test:** `TestAFormerHolderServesAShardThatWasEmptied`.
