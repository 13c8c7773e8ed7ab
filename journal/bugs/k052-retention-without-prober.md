# K52: `retain_days` never reached a shard without a prober

- **Found by** independent models testing replication and the operator's tools.
- **Showed as** 32 of 40 days of imported history left under `--retain-days 90`.
- **Cause:** only the entries that carry probers' calls told a shard of the setting, but any entry can end a day and delete one.
- **Fix:** an operator's entry carries it too, from a catalog confirmed as current, and never less than the server's own flag.
  Unequal flags no longer let an election delete history: see [the design](../servers-wishes.md).
- **Tests:** `TestRetentionReachesAShardWithoutAProber`, `TestUnequalServersGetTheLowestBudgetAndTheLongestRetention`.
- **Cost:** each entry of an import waits for one read of the catalog, and so for its quorum.
- **Failed attempts:** none.
