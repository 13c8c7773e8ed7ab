# Closed events stayed in memory while a shard was down

- **Found by** an independent model, testing the running cluster.
- **How it showed:** About 100 MiB a day at full size.
- **Cause:** An event was filed only once every shard had counted it.
- **Fix:** From cluster version 2 it is filed 12 hours after it closed, counted or not. A returning shard already finds its open rounds among the filed events, and a tally that is not final is already asked of the shards.
- **Test:** `TestMemoryForClosedEventsLevelsOffWhileAShardIsDown`.
- **Cost:** Each listing of those events asks the shards.
