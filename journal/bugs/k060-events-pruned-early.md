# K60: events were pruned by the calendar

- **Found by** an independent model testing the operator's tools.
- **Showed as** an event lost when a server that had been off for 35 days saw its next one, with only two days of data.
- **Cause:** the catalog counted calendar days back from its newest event, while shards count days with data.
- **Fix:** the catalog's leader counts the days on which the shards that it holds stored anything. A shard that it lacks can only make it keep more.
- **Test:** `TestEventsArePrunedByDaysWithData`.
- **Cost:** events stay up to a day longer, and longer still under a leader that holds no shard with data.
- **Failed attempts:** none.
