# The upgrade overwrote the accounts of old events

**Found by.** An independent model testing the upgrade from 0.1.0, before format 2 was released.

**How it showed.** An event with 150 `changed` paths had 186 `undone` and nothing else afterwards. It was a race in each shard, for events that had closed over 30 minutes
before.

**Cause.** The first leader could log a watermark of zero before its planner had seen the events. With no ledger in memory, the planner took each round for one that the
shard had missed, and closed it anew from today's routes. Format 1 kept no list of filed rounds to stop that.

**Fix.** A shard remembers the time of its last entry in format 1, and owes no round that had closed by then and is not in its memory.

**Test.** `TestNoRoundThatFormat1FiledIsOwedAgain`.

**Cost.** One field of the checkpoint.

**Attempts that failed.** Holding the first watermark back was rejected: it would still depend on how much of the catalog the planner had seen.
