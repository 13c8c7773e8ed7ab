# Seventeen Raft groups in one server

One lost server may pause work for 3 s in all, planners' restarts included. Yet elections must not start on a starved
machine, over an 80 ms link, or during an import. And a seed must replay a run exactly. The losing variants below are
patches in [replication/](replication/).

## Who times elections

etcd's raft draws its timeouts from `crypto/rand`, with no way to seed it, so no simulation on it could replay. We tick
Raft only while it leads, and call `ForgetLeader` and `Campaign` from our own timer. Having our own timer allowed a better
one: each group has an order of succession, and successors stand 300 ms apart, from 1 s of silence ([later 0.7 s](gray-failures.md#a-silent-server)).

Longest pause in writes to any of 17 groups, in simulated time (`TestLosingAServerPausesLittle`, seed 1):

| | kill, 0.5 ms | kill, 80 ms | worst of kill, pause, partition |
|---|---|---|---|
| random, 1 to 2 s, as Raft has it ([patch](replication/random-timers.patch)) | 1.5 to 1.8 s | 1.3 to 2.1 s | 3.1 s |
| in order of succession | 1.1 s | 1.4 s | 1.5 s |

With 17 groups the pause is the worst of several draws, so random timers sit near their upper end. The order also spreads
a dead server's shards evenly at once; random winners needed 1 to 3 more handovers afterwards.

Ticks that a starved or paused process misses are dropped, so it does not wake up and depose its leaders. A leader whose
disk hangs still sends heartbeats, and would lead for ever while applying nothing; it hands over after 3 s.

## Large writes go round the write-ahead log

All groups share one Pebble database, for its shared syncs. So a checkpoint or snapshot in the write-ahead log delays every
acknowledgement. Large ones are written as table files and ingested. Refilling an emptied server with 1 GiB while eight
shards take small writes (`BenchmarkRefillEmptyDisk`, two runs each, three servers in one process on a busy machine):

| | refill | ack p99 | worst ack |
|---|---|---|---|
| batches ([patch](replication/bulk-through-wal.patch)) | 3.5 s | 81 to 116 ms | 140 to 201 ms |
| ingested tables | 2.2 to 2.5 s | 21 to 23 ms | 25 to 27 ms |

Large log entries have no such way round. An unthrottled import of incompressible 4 MB entries ran at 136 MB/s with no
election, but other shards' acknowledgements took 46 ms at the median and 574 ms at p99 (`BenchmarkAcksDuringImport`). We did
not find out how much of that came from three servers sharing one disk.

## Connections

At first all of a server's streams to a peer could share one HTTP/2 connection. On reading the flow-control settings we
saw that two snapshots stalled on the receiver's disk would use up its whole window, and stop the heartbeats. Heartbeats,
log and snapshots now each have their own. We did not reproduce the stall.

All groups' heartbeats to one peer go in one packet every 100 ms. An idle server's replication costs 0.014 cores.

## Proposals have no gaps

A planner's decisions must commit in order or the planner be thrown away. Raft refuses proposals during a handover, and
takes them again in the same term if the handover fails, which would leave a gap. So a failed handover ends the term.
Every entry of a term is then this server's, in order, and outcomes are matched to proposers by a queue.

## Placement

Moving a leadership only between two servers that share a shard left servers two apart, as a property test found with 4
shards on 5 servers. Leaderships are now passed along a chain.
