# A misspelt pause succeeded

- **Found by** an independent model, reading the code and the journal.
- **How it showed:** `pause amz` was acknowledged if a shard took half a second to answer.
- **Cause:** Names passed after any error, so that stopping would not wait.
- **Fix:** The catalog's placement knows the real names without a shard. Any other is refused unless its shard confirms it.
- **Test:** `TestWithAShardDownNoMoveOrMisspeltPauseIsAcknowledged`.
