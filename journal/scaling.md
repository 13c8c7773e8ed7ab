# Full size on separate machines

[Sizing](../docs/sizing.md) has the method and the current figures. This has every run, and why each target that was missed was missed.

## Every run at full size

Three servers unless it says otherwise. No run broke a promise.

| Commit | Run | Memory, GiB | Cores | Read p99, ms | Ack p99, ms | Longest pause, s | Note |
|---|---|---|---|---|---|---|---|
| `036256c` | `core-link`, seed 2 | 7.90 | 3.6 | 25 | 47 | 0.6 | profiled meanwhile |
| | seed 96 | 8.19 | 3.7 | 55 | 48 | 1.3 | profiled; the event streamed in 8.1 s |
| | seed 96 | 8.05 | 3.9 | 24 | 39 | 0.3 | one server traced throughout |
| | seed 96, 5 servers | 7.58 | 3.5 | 38 | 40 | 1.8 | |
| `d21f097` | upkeep | 9.29 | 4.0 | 58 | 60 | 7.4 | ready in 13 s after a restart, 16 s when emptied |
| | faults in three sites | 8.29 | 2.9 | 4,669 | 269 | 31 | two of three simulators fell behind |
| `9edbf99` | `failover`, seed 2 | 8.56 | 4.0 | 130 | 93 | 1.6 | |
| | seed 96 | 8.48 | 3.5 | 115 | 71 | 1.5 | |
| `2409c7f` | upkeep | 9.46 | 4.3 | 132 | 93 | 4.3 | |
| | faults in three sites | 8.12 | 2.5 | 4,810 | 282 | 35 | one simulator fell behind |
| | `core-link`, seed 96 | 8.01 | 4.2 | 34 | 45 | 0.6 | two streams meanwhile |
| | `failover`, seed 7 | 8.63 | 3.6 | 113 | 71 | 1.5 | one simulator fell behind, so it was run again |
| | seed 7 | 8.70 | 3.6 | 187 | 86 | 1.5 | |
| `a798d58` | `core-link`, seed 2 | 7.43 | 4.4 | 38 | 82 | | |
| | `failover`, seed 2 | 7.87 | 4.1 | 105 | | 1.6 | |
| | seed 96 | 7.64 | 2.9 | 82 | | 1.9 | the undo was missed, in seeds 2 and 7 too. Fixed since |
| | seed 7 | 7.73 | 3.1 | 94 | | 2.0 | |
| | `second-event` | | 2.9 | 16 | 36 | | the second event was merged into the first. Fixed since |

A simulator that fell behind lost no packet, and was once 0.4 to 0.55 s late. We take that for the virtual machine standing still, but did not prove it.
`faults.yaml` passed seeds 1 to 10 at `036256c` and again at `2409c7f`. Of 10,000 simulated seeds, five failed at `036256c` and four at `9edbf99`:
one was [a stall in recovery](recovery.md), and the others leave paths deferred for `budget` (product seeds 1169, 1797, 6569 and 6689).
No seed has shown that since the planner was replaced, and its cause was not traced. [Later runs](cluster-simulation.md#runs) found other faults.

## The misses

**CPU, 4 cores for 2.** In a profile during the event the planner took 44%, and made nearly half of what was allocated after the import, which came to 700 MB a second.
The rest is about 2 cores with no large part: applying entries 0.4 (half of it cache misses in confirming a probe), serving calls 0.35,
Go's scheduler 0.3, the collector 0.2 to 0.35, compaction 0.1. So a free planner would only just meet the target.
Transparent huge pages on one server of three seemed to save under a tenth, which is within the difference between the machines.

**Memory, 8.0 to 9.5 GiB for 8.** The routes are 4.7 GiB, and a server has 6.3 after the import, with the collector's fifth and the database's buffers.
The rest comes with open events: their ledgers, and the planner's searches. Besides the large one, 30 to 50 open each minute, and a lasting one stays for 30 minutes,
so a run of 8 minutes had seen only a quarter of them. The steady state at full size is not known, and is likely to be the larger miss.
Collecting sooner would buy memory with CPU, and a cycle already runs every 1.2 s.

**Reads, 24 to 34 ms for 20.** It is 8 to 15 ms before the event. In execution traces nearly all slow reads were waiting for their read index, or for entries before it
to be applied, and many came in seconds when goroutines waited over 12 ms for a core. A tenth of the reads touch every shard, and so wait for the slowest.
Capturing a checkpoint holds one shard for 20 to 120 ms, but only once a minute or so, and we left it.

**Reads in a failover, 115 to 187 ms for 100.** Three elections of 1.2 s, each for a third of the shards, make about 0.5% of reads slow. The other slow spells came while two servers did all the work, and when shards went back.

**Latency while a server catches up.** Loading is not the main cost: taking shards back is. A new leader's planner learns every open event, and held its shard
for up to 270 ms at a time in a trace. We first blamed handing a shard to a server that was still loading others, and stopped that. Adding a server then paused
probers for 4.3 s, where it had been 7.4, but the p99 did not improve. A third try, with fewer events open, paused them for 0.8 s. The cause of the 4.3 s is not proved.

**Streaming, 10.4 s for 10**; 8.1 s in an earlier run, to one of the machines that made the load and over HTTP/1. We did not find which difference matters.

**64.5 and 79 bytes a change for 64.** The round-trip times: see [the route store](route-store.md).

**17 paths unaccounted for in the hour.** No fault was inflicted. Every change had its fate at the end, and `eval` on the same file gave 0 (`2409c7f`). The run did not say which paths they were; `bench` now does.

Eight `bench` runs of its first 7 minutes gave 0, four of them with events that settle after 150 s. But the scorer audits only 50 of the background's events.
So we ran those 7 minutes in `eval`, with settling, lingering and refreezing 10 to 12 times sooner, and audited every event:

| Commit | Seeds | Paths unaccounted for | Cause |
|---|---|---|---|
| `4a23ccb` | 12 | 880 and 275 | An event gained a lead just before it settled, and only an undone one caught up on its leads. Fixed |
| `ddc926b` | 36 | 7, as before | An event's beginning moved back, past the time when some paths had left a lead. Fixed |
| `ddc926b`, `7e93012` | 36, 32 | 3 and 13 | A path was traced onto a settled event's detour. The scorer wanted paths that joined the lead after the end in the closed ledger. They are in that change's own account. The scorer now checks both |

The first and the last need a settled event, which only the hour had. Any of the three could have been its 17.

## Growing by servers

`grow-3.yaml`, `grow-6.yaml` and `grow-12.yaml` give each server 250 million paths. They were tried once, at `a798d58`.

- **Three servers: no result.** The parts of `bench` met the limit of 16 uploads at once, and gave up. The Go client now waits and tries again.
- **Six servers** ran: see [sizing](../docs/sizing.md#more-servers). One of 15 parts met the limit of 128 streams and gave up likewise.
- **Twelve servers** were not run at that size.

**One part of the six-server run counted 282,594 paths unaccounted for,** and the other 13 none. They had crossed leads of one event,
numbered as the large one would be, and were not in its ledger as that part read it. The run could not be repeated, so we read the code for ways to get this, and found two.
Each now has a test that failed before its fix:

1. A reader of one event's membership was told that its copy was whole, although the event had happened again while the shards were being asked,
   and those asked later had left their accounts out. This fits best: every part audits the large event, each with a read of its own.
2. A leader that heard nothing of an event between one undo and the next never accounted for the round in between.

Neither is proved to be what happened.

## Twelve servers

Reading the code for this size showed that an event's counts made a call for each of 48 shards held elsewhere, and that a page of a rarely crossed hop
made those calls one after another. Now shards that one server leads share a call, and a sparse page asks several at once. The old way was not run.

The first run then found a collapse. Five of nine `bench` parts had reads of 5 to 14 s, while the others had 60 to 180 ms from the same servers. A client that gives up
a call in HTTP/1 loses the connection, and it gives one up whenever another server answers first. Once slow, it spent its time on TLS handshakes, and stayed slow.

| Calls over TLS | Parts that collapsed | Cost, in one run with a part of each kind |
|---|---|---|
| HTTP/1 | 5 of 9, of which two recovered | |
| HTTP/2 (kept) | 2 of 9 | 1 ms or so more at the reads' p99, and 0.7 cores more for 133 probers |

Those machines each ran 445 probers and 2,200 reads a second, which is too much. What remains is that a client asks one more server every 500 ms, so a slow one asks all twelve.

One of 20 parts of `grow-12.yaml` built its network in 55 s and 3 GiB. **Projected:** a server of that run holds 250 million paths, so 16 GiB after the import, and leads
2.5 times the vantage points that it does at full size, which at today's cost would take more than its 8 cores.
