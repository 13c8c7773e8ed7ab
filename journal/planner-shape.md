# The planner is not replicated

## The problem

A shard's leader decides what to probe and what the replies mean. A new leader must carry on within seconds, and no zone
may be lost on the way. The method was also sure to change many times.

## Options

| Option | For | Against |
|---|---|---|
| Run the planner inside the state machine | A failover loses nothing at all | Every replica pays for it. Every sample and table goes into checkpoints. Any change of method changes what old logs mean, and one map iterated in the wrong order splits the replicas |
| Run it on the leader, and log its conclusions | The log holds only facts and rulings. The method can change freely | A new leader must rebuild its beliefs from the ledger |

Only the second was built. The first was ruled out by argument, not measured. In one full-size profile the planner was 56%
of a server's CPU while leading a third of the shards, so replicating it would have about doubled each server's load.

The catalog's feed to the shards went the same way. Every server holds the catalog anyway, so a leader reads the events
from its own replica and compares versions. There is no queue to lose or replay.

## What it cost

- **The first rebuild forgot the inferences.** Recalled samples were given no
  weight, so a new leader whose probers had not called yet took 2.3 million reported paths down to 46,000.
  What was inferred now stands until a sample contradicts it.
- **The planner runs between a result and its acknowledgement.** One call took about 150 ms at full size. Its work is now
  cut into slices, but following a new lead is not, and that still shows in the slowest acknowledgements.
- **Reading history in that loop stalled a failover for 199 s.** See [failover-stall](failover-stall.md).
- A new leader does not know which hops have answered before, so for a while more changes look like stale imports.
- Joining changes into events does run inside the catalog's state machine. Changing those rules changes how its log
  replays, and so needs a new protocol version.
