# After `accept-loss`, vantage points had wrong lists

- **Found by** an independent model, testing the running cluster.
- **How it showed:** One with imported paths gained the common list, or lacked its part of it.
- **Cause:** The roll kept one bit for each vantage point, and the kept edits were replayed whether or not they were from before its time.
- **Fix:** The roll says how each list differs from the common one. The shard replays the edits up to the roll, takes those lists with the catalog's wants laid over them, and then goes on.
- **Test:** `TestAnEmptiedShardGivesEachVantagePointTheListThatItHad`, `TestAShardThatHasGoneBackEndsWithTodaysCommonList`.
- **Cost:** A roll of up to 16,384 addresses is logged in the catalog whenever it changes.
- **Left:** Beyond that many, only the wants are known. A roll without a limit would log megabytes for each shard at each import.
