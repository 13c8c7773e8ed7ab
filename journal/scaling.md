# Full size on separate machines

[Sizing](sizing-runs.md) has the method and the current figures. This has every run, and why each target that was missed was missed.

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
| `57f5ee4` | `failover`, seed 2 | 6.65 | 4.2 | 102 | 115 | 2.1 | |
| `3b7376b` | `failover`, seed 2 | 7.24 | 4.0 | 140 | 157 | 2.0 | two simulators fell behind |
| | seed 96 | 7.02 | 4.1 | 140 | 124 | 1.6 | two did |
| | seed 7 | 7.15 | 4.1 | 106 | 122 | 1.7 | one did |
| | `second-event` | 7.12 | 3.9 | 26 | 40 | 0.4 | two did. `reach_s` by part: first 24 to 42; second 6.2, but never in one, at a recall of 0.987; bystander 18 |

A simulator that fell behind lost no packet, and was once 0.27 to 0.62 s late. We take that for the virtual machine standing still, but did not prove it.
`faults.yaml` passed seeds 1 to 10 at `036256c`, `2409c7f`, `a798d58`, `3b7376b` and `305272d`, 1 to 5 at `57f5ee4`, and 6 and 7 at `20557b8`.
At `20557b8` the simulation passed 10,000 seeds of its plain workload and 4,000 of the product's. Earlier, of 10,000 simulated seeds, five failed at `036256c` and four at `9edbf99`:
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

**Reads in a failover, 106 to 140 ms for 100.** Three elections of 1.2 s, each for a third of the shards, make about 0.5% of reads slow: the 10 s around each had a p99 of 0.5 to 1 s.
The other slow spells, of up to 275 ms, came while two servers did all the work, and when shards went back. In between it was 14 to 57 ms.

**Reach in a failover.** At seed 7 recall passed 0.99 at 45 s in the part that we examined, and slid back to 0.986 as two duplicates opened. In `second-event` the first event's recall
passed 0.99 by 20 s, but its precision was 0.93 at 30 s, just after its detour had failed.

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
The whole hour was run again at `2690e64`, and gave 0 of 1.1 million. A fourth cause turned up later: a loop that lined up with silent hops
was taken for no change (`1d61ae7`).

## Starved machines

**A shard refused every read for the last 175 s** of a `failover.yaml` run at `f15375a`, on a host that withheld half of the CPU. Its logs were not kept.
The run lasts 286 s, so the outage began when the leader was paused, at 110 s, a minute after a killed server had been restarted.

We ran [`failovers.yaml`](scaling/failovers.yaml) with `--shards 4` on four cores, with a watchdog that printed Raft's state whenever a read took 4 s.

| Commit | Runs | `longest_unavailable_s` | `longest_pause_s` | `recovery_s` | Promises |
|---|---|---|---|---|---|
| `2690e64` | 3, one on three cores | 2.2 to 3.8 | 13 to 44 | 23 to 50 | **1 path unaccounted for** |
| `2690e64` | 2, with half the CPU taken away | 11, 12 | **147, 397** | 69 | kept |
| `c094a67` | 3 | 1.7 to 4.5 | 5 to 23 | 39 to 82 | kept |
| `20557b8` | 3, on eight cores | 1.1 to 1.5 | 1.5 to 3.0 | 6 to 15 | kept |

Three more, with still less CPU, were given up. The simulator fell behind in all but one run, so these find faults and measure nothing.

The outage did not recur, but the watchdog showed its ingredient: a restarted server has the whole log within seconds, and can then need over a minute to apply it.
If the paused leader's last entry reached only that server, it must win the election. A leader answered no server's reads until it had been handed all earlier
entries, and could not yield before that either. In the simulation this stops a shard for as long as the backlog lasts, however fit the other two are
(`TestALeaderThatIsSlowToApplyHandsOver`). Now such a leader hands over. That fits the time, the single shard and the refusals; without the logs it is not proved.
We also suspected a stuck HTTP/2 stream, a deadlock between the planner and the applier, and a lost snapshot, and found no way to any of them.

**Nothing acknowledged for 397 s.** A prober that had waited 400 ms asked who led, and gave its call up if nobody said so within 400 ms more.
Where all servers were that slow, no call lived to be answered. Silence is now no reason to give up. The runs with half the CPU were not repeated.

**The one path** had been traced onto a hop and off it again, so only its history showed that it had crossed what became a lead. A new leader read such
histories at 256 a decision, starting afresh at each failover, and called the lead covered meanwhile. Had the event closed first, the path would have been lost for good.
A leader now reads them by the slice, claims no new lead until it is done, and reads what a closing event needs at once (`06c2613`).

## Growing by servers

`grow-3.yaml`, `grow-6.yaml` and `grow-12.yaml` give each server 250 million paths. [Sizing](sizing-runs.md) has the last run of each in full.

| Commit | Servers | Read p99, ms | Ack p99, ms | `reach_s` | Outcome |
|---|---|---|---|---|---|
| `a798d58` | 3 | | | | the parts met the limit of 16 uploads, and gave up. The client now waits |
| `a798d58` | 6 | 382 | 458 | 27 to 93 | 14 of 15 parts finished; **282,594 paths unaccounted for** in one |
| `2690e64` | 6 | 11,000 | 2,000 | | collapsed; stopped after 150 s |
| `b0fc6dd`, without `12a4d81` | 6 | 4,865 | 1,887 | 57 to never | promises kept |
| `57f5ee4` | 3 | 249 | 554 | 66 to 124 | promises kept |
| `3d21c47` | 12 | 17,000 | 4,200 | | collapsed, with 60% of reads refused; stopped after 115 s |
| `117563d` | 6 | 977 | 1,082 | 22 to 57 | promises kept |
| `78d544a` | 12 | 49,000 | 2,100 | | collapsed; stopped after 110 s |
| `c0f3dbf` | 12 | 6,373 | 1,002 | never | promises kept |

From `2690e64` on, the servers also served profiles. With `--servers`, `bench` runs on for up to 10 minutes while any shard has gaps of a second;
we cut that to 90 s for the fourth row and to nothing after it, which only brings the audit forward. In the fourth, seventh and last rows probing was paused
towards the end of the audit, to speed it up.

### The collapses

Each fed itself: once the servers were slow, they were given more to do.

| What grew | Now |
|---|---|
| Listing 100 events took a turn of the few that long answers share, for each event and shard. Readers that know of no event list them, and the call that would have told them of one timed out. | A page is counted in one hold, with no turn. One turn a shard was enough at 6 servers, and collapsed at 12. |
| The client asked one more server every 500 ms, and all at once if they were at a limit: 12 times the reads. | It asks another only within its allowance, or if its server has answered nothing. |
| A waiting prober asked all servers who led. Each server ended with 4,000 more connections, pinged every second. | It asks two, and later if the last reply was slow too. |
| Every read took Raft's lock several times. Thousands queued there, and shards changed leaders 115 times. | Readers take no such lock. |

### The misses

**Latency.** No run had a core to spare. On three servers the planner took 38% of the CPU, reads 20% and applying entries 13%. On twelve, the planner took 29%,
applying 12%, and answering other servers' reads 9% before the cost of HTTP. A twentieth of the reads count an event at every shard, so that part of a server's work grows
with the whole cluster's reads. A read of all shards also waits for the slowest of them, and one of the twelve servers fell seconds behind in applying.

**Reach on three servers.** Recall was 0.99 after 10 s in the part that we examined. Then two small duplicates were merged into the event, and it reported 5% of wrong paths for some seconds around 60 s.
`reach_s` counts from the last such lapse.

**Reach on six.** At 20 s recall was 0.53 to 1.00 and precision 0.80 to 1.00, by part. We take it for planners short of CPU, but did not prove it.

**Reach on twelve.** The failure was joined to a background event that had begun 8 s before, and was shown only after 15 s, with 4 million of its 33 million paths.
A second event took up the link's other end after 84 s, and had 22 million when the link came back. By then the scorer's own polls took longer than their 5 s, so the
recall is that of about 105 s. Whether a planner with time to spare does better on this network was not run.

### The 282,594 paths

They had crossed leads of one event, numbered as the large one would be, and were not in its ledger as one part read it. The other 13 counted none.
We read the code for ways to get this, and found three.
Each now has a test that failed before its fix:

1. A reader of one event's membership was told that its copy was whole, although the event had happened again while the shards were being asked,
   and those asked later had left their accounts out. This fits best: every part audits the large event, each with a read of its own.
2. A leader that heard nothing of an event between one undo and the next never accounted for the round in between.
3. With `--replicas`, a shard's accounts come from another server. If its catalog lacked the event's round, it left them out, and the copy passed for whole.

None is proved to be what happened. Two runs on six servers and one on twelve have since counted none, in 60 parts and 48 million zone paths.

## Twelve servers at a small size

Reading the code for this size showed that an event's counts made a call for each of 48 shards held elsewhere, and that a page of a rarely crossed hop
made those calls one after another. Now shards that one server leads share a call, and a sparse page asks several at once. The old way was not run.

The first run then found a collapse. Five of nine `bench` parts had reads of 5 to 14 s, while the others had 60 to 180 ms from the same servers. A client that gives up
a call in HTTP/1 loses the connection, and it gives one up whenever another server answers first. Once slow, it spent its time on TLS handshakes, and stayed slow.

| Calls over TLS | Parts that collapsed | Cost, in one run with a part of each kind |
|---|---|---|
| HTTP/1 | 5 of 9, of which two recovered | |
| HTTP/2 (kept) | 2 of 9 | 1 ms or so more at the reads' p99, and 0.7 cores more for 133 probers |

Those machines each ran 445 probers and 2,200 reads a second, which is too much. That was `grow-tiny.yaml` at `2409c7f`: the busiest server took 4.3 cores and 1.7 GiB.

## Counting a server's traffic

[`count-calls`](scaling/count-calls) grows a small load in step with the servers, on one machine. Means for a server, each second:

| | 3 servers | 12 servers |
|---|---|---|
| Raft traffic at first, kB | 195 | 1,017 |
| with the first two changes below, and pushed event counts | 120 | 394 |
| Forwarded reads at first, with clients already sent to a shard's servers | 0 | 117 |
| with pushed event counts | 0 | 59 |
| and with the third change | 0 | 40 |

We guessed that the servers' reports were the cause, since each describes every group to every server. They were an eighth. Counting by type of message showed the rest.

- **Each packet listed every server's incarnation**, over half of its bytes at twelve. A link now sends the list only when it changes.
- **Each read of the catalog cost a heartbeat to every server**, so its leader's work grew with the square of the cluster. With over five voters it now sends one round
  in 8 ms at most. In `BenchmarkCatalogReads` at twelve servers, the leader received 287 kB a second instead of 4,519 with both changes, and a read took 6.3 ms instead of 2.3.
  Fewer voters with the rest as learners would not have helped, since Raft sends learners the same heartbeats.
- **`status` asked each shard in a call of its own.** It now asks each server once.

A server's CPU is still two fifths higher at twelve than at three. We did not profile that. The reports are now a third of the traffic, and a search by hop still confirms a read at every shard.
