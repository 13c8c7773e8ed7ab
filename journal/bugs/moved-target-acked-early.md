# A move was acknowledged before other shards had it

- **Found by** an independent model, testing the running cluster.
- **How it showed:** After an edit with `--vp`, a prefix was not found at another vantage point for 0.1 s.
- **Cause:** The call waited only for the shards that it named.
- **Fix:** It also waits until every other shard has its own edits up to that one, which covers a repeat of the call.
- **Test:** `TestWithAShardDownNoMoveOrMisspeltPauseIsAcknowledged`.
- **Cost:** Such a call is saved but not acknowledged while a shard is down that is not known to have the last hour's edits.
