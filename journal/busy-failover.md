# A failover on servers that have no cores to spare

## The problem

No full-size run of `failover.yaml` had counted since 0.1.0, because of [a late simulator](late-simulator.md). On [separate machines](../docs/sizing.md#method) the event took 23 s to reach, against 3.4 with no fault.
Probing paused for 9 s, though a shard had a new leader within 1.3 s.

Two servers then lead eight shards each, on three cores for planning. In the 14 s after the kill, one's planners spent 4.6 s on drawing atlases, 5.9 on starting the watch, and only 4.4 on deciding.

## Changes

| | Cause | Change |
|---|---|---|
| 1 | A new planner sorted every path for the watch's round, and drew all its decks, before its first orders | It lists a sample, and draws the decks one at a time |
| 2 | Orders were dated by when planning began. If that was over a second ago, the prober's next call dropped them, so the busier the planner, the less of its work was used | They are dated when they are made |
| 3 | A planner left the line for deciding whenever it made orders, so the seats went by chance | It keeps its place |
| 4 | An atlas takes 1.8 s of a core, and nothing can be planned without one | The shard's successor keeps one ready, some 20 MB. A shard is handed back only to a server that has it |
| 5 | Deciding had the same turns as making orders, which only bring more to decide on | Its turns are three times as long |
| 6 | Whether any inquiry expects a path was asked of each in turn: 20 s of the planners' 87, in a profile after 33 minutes | One bitmap rules most paths out |
| 7 | When a busy leader of the catalog was lost, one survivor handed its shards to the other | See below |

The first four come from the branch of [the model](model-at-scale.md). Each run below is the worst of four parts. Those of one seed had the same machines, but for the first.

| Changes | Seed | `reach_s` | `undo_s` | `longest_pause_s` | `longest_unplanned_s` | p99 of reads, ms |
|---|---|---|---|---|---|---|
| none; two simulators were late | 96 | 22.8 | 8.8 | 9.3 | 13.6 | 178 |
| 1 to 3 | 96 | 23.8 | 4.8 | 3.7 | 9.8 | 669 |
| 1 to 6 | 96 | 7.7 | 3.7 | 1.2 | 6.7 | 177 |
| 1 to 3 | 45 | 9.7 | 3.3 | 2.3 | 7.6 | 145 |
| 1 to 6 | 45 | 5.3 | 5.3 | 1.2 | 5.1 | 118 |

A run takes seven machines, so the changes of a group were not measured apart. Only the sixth was, in `eval` with 12 vantage points for 15 minutes: every score was the same, and that question took 0.09 s where it had taken 1.07.
That is under 1% of such a run. It has not been measured on an aged server of full size.

**The seventh** showed only because we logged each start of a planner: a partition of one server moved ten shards, not five. The election for the catalog waited 2.2 s, since the lost leader had been busy and had its grace.
A leader yields once it has lacked the catalog for 2 s plus the grace of the server that it is asking. The moment that became the winner, the grace was gone, and the winner had the catalog back one round trip sooner.
The wait now allows for the longest grace of any server. `TestTheLossOfABusyCatalogLeaderMovesNoOtherServersShard` shows it in the simulation.

| Not chosen | Why |
|---|---|
| A whole planner at the successor | Built for the model. It took half a core, and on busy servers never caught up |
| An atlas at every replica | Twice the memory, for the rare election that the successor loses |
| More cores for planners | Not run. The busiest server already has 5.3 of the 6.2 that these machines leave it |
| Drawing in slices between decisions | It would mend `pending-when-starved` for an import, but a first atlas is needed whole |

The first run also had a `false_undone`: an event of 20 paths, whose suspects included the failed link, closed while that link held 6 of them away. We did not find why.

## Final runs

These ask whether the gains hold on fresh seeds, and whether they carry over to twelve servers.
One more asks whether real servers keep the promises while all 400 vantage points discover by sketches ([`cold.yaml`](scaling/cold.yaml)), which has run only in `eval`.
It left paths unaccounted for, so a second run asks whether a build without sketches does too.

[Sizing](../docs/sizing.md) has the figures. No run was repeated or left out, and no simulator was late in any of the 56 parts that had the lab's changes.
We did not study the misses of seeds 10171 to 10173, which are for reporting.

### Twelve servers

| `four-times.yaml`, one run each, on different machines | `b407afbb` | With the seven changes |
|---|---|---|
| Paths reported 5 and 15 s after the failure, millions | 0; 6.5 | 4.6; 12.3 |
| `longest_pause_s`; `longest_unplanned_s` | 13; 18 | 2.3; 8.3 |
| `longest_unavailable_s` | 4.5 | 2.4 |
| p99 of reads, ms | 1,555 | 1,129 |
| Least `recall_120` | 0.91 | 0.95 |
| `false_events` | 9 | 13 |
| Cores; GiB | 5.6; 8.4 | 5.6; 10.1 |

Neither collapsed or broke a promise. In the first, servers took to relays 137 times with no fault. Before the event a server already used 4.6 cores, of which the planners took 1.8, and hearing the pool a fifth of that.

- **`reach_s` says little here:** 35 s at best. The scorer learnt of no path until long after the event had millions. Going by the code, a new reader of membership must first fetch each shard's numbering of destinations, in some 200 calls. We did not prove that.
- **Most parts never reach 0.99.** In the one that we read, the missed paths were at no site.
- **We did not run a billion.** It gives each server 2.5 times this load, and they have 0.6 of a core left. It would have taken some 400 cores to show that they run out.

### Seventy minutes

The undo that had [paused probing for 81 s](busy-servers.md) no longer does: the longest pause, 9.2 s, came as the restarted server took its shards back cold. That build lacks the seven changes, and there was no time to run it again.

**The 151 `false_verified`** were all in one part. The examples are all of one vantage point that `depeer` had cut off. We infer that its second router refuses every probe, as far as its ration allows, and five parts had each been given a fifth of that.
So some traces drew no reply at all, with their first two hops carried over, and were stored as dark. The path that we followed had truly changed, but the scorer takes no rationed probe as proof.
The [three of an earlier run](steady-cost.md#the-verdict) were in the same event, and probably had this cause. It is not mended.

### A cold start

[The scenario](scaling/cold.yaml) ran once each way, and both runs broke a promise.

| | With sketches (`82ec16f6`) | Without |
|---|---|---|
| Paths unaccounted for | 9,328 of 276,860 | 0 of some 28,000 |
| Probes per path | 5.4 | 32 |
| Cores; GiB | 5.3; 6.5 | 2.7; 3.3 |
| p99 of reads, ms | 105 | 25 |

The sketches at fault were dated before the change, and seem to have been stored late. Sketches were taken out.

Without them there were **484 `lost_observations`**. The five that we read were first traces of paths with no route, at least three of which changed during the trace. They are in the history, but the path's last check stays at zero, since `routeset.Set.Check` ignores a path without a route. It is not mended.

### What is left

- **CPU.** Without its planner a server takes over two cores, and no part of that is large. The reads' p99 follows: it is 20 to 30 ms before an event, and several times that once the cores are full.
- **Waits for orders** of 2 to 3 s come with no fault at all, and we did not find why.
- The successor's atlas has a test in `lead`. The loop that keeps it has none of its own.
