# An added shard joined rounds that had closed before it

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** When a link failed again, its closed round went from 80 paths to 120, and lost its audit.
- **Cause:** An event that recurs makes a shard catch up with the rounds that it has not closed, and a new shard has closed none.
- **Fix:** A shard stores the time of its first entry, and owes no round that closed before. That covers emptied shards too.
- **Test:** `TestANewShardTakesNoPartInRoundsThatClosedBeforeIt`.
