# A repeated sync was acknowledged early

- **Found by** an independent model, testing the running cluster.
- **How it showed:** Reads after it showed the table before.
- **Cause:** With nothing left to send, it waited for no shard.
- **Fix:** It sends an empty change, which waits as any other does.
- **Test:** `TestASyncWithNothingToDoStillWaitsForTheShards`.
- **Cost:** One small entry for each idle sync.
