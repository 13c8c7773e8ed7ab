# Half the cost for each probe

The aim was to halve a server's time for a probe, from about 150 µs during events to 70 and from 60 when calm to 35, with a p99 of 50 ms for reads and 7 GiB of memory.
**The calm figure was met, and the others were not:** 80 µs, 64 ms and 8.3 GiB. Reach is about the same. [The earlier tables](where-the-time-goes.md) explain the terms, and how the limits were counted.

## Before and after

`bad-day.yaml`, seed 72001, one run each. *Before* is `eec6226d`, with [all its figures](where-the-time-goes/seed-72001-before.txt). *Halfway* is `91e76338`, which has only changes that alter no decision. *After* is `b5019e4e` with the patch of `f91b2aa5`, and [its figures](where-the-time-goes/seed-72001-after.txt).

**The machines differ.** The first run shared one Intel machine of 32 cores with its load. The others had separate machines of 8 cores, on which release 0.5.0 took 54 to 64 µs when calm and 136 to 152 in events. The host withheld up to 42% of one server in the last run's first 25 s.

| Cores of a mean server | Calm: before | halfway | after | 40 to 135 s: before | halfway | after | 150 to 165 s: before | after |
|---|---|---|---|---|---|---|---|---|
| Planner | 0.55 | 0.24 | 0.22 | 2.06 | 1.80 | 1.07 | 1.86 | 1.13 |
| Pool and news | 0.06 | 0.05 | 0.03 | 0.19 | 0.17 | 0.16 | 0.15 | 0.12 |
| Drawing the atlas | 0.95 | 0.02 | 0 | 0.02 | 0 | 0.01 | 0 | 0 |
| Applying the log | 0.63 | 0.25 | 0.26 | 0.63 | 0.45 | 0.39 | 1.28 | 1.09 |
| Answering reads | 0.07 | 0.08 | 0.09 | 0.68 | 0.67 | 0.52 | 0.46 | 0.31 |
| HTTP, TLS and codecs | 0.52 | 0.41 | 0.34 | 0.56 | 0.48 | 0.42 | 0.66 | 0.44 |
| Raft and Pebble | 0.20 | 0.16 | 0.20 | 0.29 | 0.22 | 0.21 | 0.22 | 0.15 |
| The collector | 0.04 | 0.03 | 0.03 | 0.34 | 0.27 | 0.17 | 0.46 | 0.21 |
| **All,** with the rest | **3.17** | **1.43** | **1.36** | **4.93** | **4.24** | **3.11** | **5.31** | **3.61** |
| µs for a probe. The limit is 9 | 82; 57 without the atlas | 37 | 35 | 127 | 110 | 80 | 137 | 93 |

| | Before | After | Limit |
|---|---|---|---|
| Reads: typical; slowest 1% | 26 ms; 222 | 16 ms; 64 | 4 ms |
| Peak memory | 8.8 GiB | 8.3 GiB | 3.7, for routes, times and the index of hops |
| A server's time from 40 to 135 s | not told apart from the load's | 27 to 48% computing, 9 to 12% in the kernel and sending, 1% on disk, 30 to 61% idle | |

| Event; vantage points | Reported a path: half / 90% / last. Before | After | Found 99%: before | After | Limit of reaching |
|---|---|---|---|---|---|
| link; 221 | 2.3 / 4.3 / 16 | 2.3 / 3.3 / 15 | 2.3 / 4.3 / 16 | 2.4 / 3.3 / 15 | 1.2 |
| depeer; 399 | 5.7 / 5.8 / 5.8 | 5.1 / 5.3 / 5.8 | 5.8 / 5.8 / 13 | 5.1 / 5.3 / 19 | 0.7 to 1.4 |
| shift; 2 | 7.3 | 7.3 | 79 | 54 | 0.5 to 16 |
| peering; 398 | 10 / 17 / 32 | 9.1 / 14 / 16 | 25 / 35 / 89 | 23 / – / – | 27 to 29 |
| hole; 399 | **never:** the de-peering took it | 11 / 11 / 11 | never | 11 / 13 / 120 | 0.2 to 16 |

The limits are the ranges of two earlier seeds, and were not counted again. By the worst of its four parts the later run reached only the link and the shift: the others had a precision of 0.96 to 0.98 in some part. It had no wrong answer, and no run broke a promise.

**The last were last** because they had more work. One vantage point has 35,000 of the hole's 49,000 paths, and one has 244,000 of the de-peering's. The peering has 200 paths at each, so three that are missed keep one under 99%.
**Servers now wait more than they compute.** The one that leads the catalog and the pool, and six shards too, took 4.2 cores against 2.5 and 2.9.

## Beside the release, on one machine

`bad-day.yaml` by turns on one quiet machine of 32 AMD cores, with fresh seeds 72301 to 72303. These are the only runs here in which both builds had the same machine. No run broke a promise.

| | Release 0.5.0 | `aac63406` | Aim |
|---|---|---|---|
| The busiest server's cores, over the run | 4.8, 5.2, 5.3 | 3.8, 3.9, 3.6 | 2.5 |
| Reads: typical, ms | 17, 20, 16 | 6.9, 6.5, 6.1 | |
| Their p99 | 137, 124, 130 | 66, 52, 48 | 50 |
| Peak memory, GiB | 8.8, 9.4, 9.1 | 8.3, 8.2, 8.2 | 7 |
| Longest wait for orders, s | 12.5, 6.5, 4.1 | 2.1, 2.0, 1.3 | |
| Reached, of 5 | 4, 4, 3 | 5, 5, 3 | 13 in all |
| The de-peering was reached after, s | 27, 32, 24 | **78, 13, 74** | |
| The black hole was shown; reached | 15, 13, 15; 16, 29, 16 | 11, 12, 10; **87**, 23, 16 | |
| Most probes a second at one router | 1,830, 3,692, 1,727 | **3,072, 3,847, 3,071** | no worse |
| Wrong answers | none; a false event, a `false_unseen`, a `false_changed` and 2 `false_stays`; a `false_unseen` and a late closing | 4 `false_changed`; none; 1 `false_changed` | no worse |

Three servers were not run again at twice the size.

## What each change gained

| Part | By itself | The entry, with what failed |
|---|---|---|
| The search | A quarter of its CPU is left, in `eval` at full size | [Listing candidates only when a probe is free](lazy-search.md) |
| Sites and beliefs | 45% is left | [What the sites cost](site-cost.md) |
| The rest of planning | Half is left when calm, and three quarters in events | [Waiting for memory](waiting-for-memory.md) |
| Applying | A fifth to a third less in events, and half the garbage | [Applying](applying.md) |
| Reads | What grew with the shards is less than half. No gain on two shards | [What a read costs](cost-of-reads.md) |
| Messages | A quarter less, on a small load. Profile-guided builds gained under 1% | [Moving messages](moving-messages.md) |

The planner's rows come from runs on different machines, and include some of the others' savings.

## What it did to reach

`eval` at full size, to 240 s, on six seeds that no change was tuned on: 72201 to 72206. The later builds also have [the fixes to black holes and repairs](holes-beside-reroutes.md).

| | `eec6226d` | *After* | `75a46dbc`, where [a repair's proof goes first](bugs/proof-behind-the-looks.md) |
|---|---|---|---|
| Reached, of 5 | 5, 4, 3, 4, 4, 4 | 5, 4, 2, 4, 4, 4 | the same |
| Runs with a wrong answer | 6 | 4 | 5 |
| Repairs shown as events | 2 | 3 | **5** |
| False events | 0 | **1** | **1** |
| Repairs called unseen; late closings | 4; 2 | 0; 0 | 0; 1 |
| `false_changed` | 6 | 2 | 2 |
| Seconds of CPU, with the simulator's, on unlike machines | 19,300 | 12,300 | 10,400 |

**So 23 of 30 against 24, and more repairs are shown as events.** On the seeds that the work had used, single changes had reached 27 and 30 of 30 against 26, and that gain did not carry over.
On seed 72203 the link's event took in a de-peering of the same AS, which the earlier build kept apart. It does so without the patch for rehashed flows too. On 72204 that patch's run reached one event fewer, and had the false event. None of these was traced.
The sites' own runs also had 13 paths falsely verified on seed 72101, where there had been none.

## What stands in the way

| | Now, over the limit | In the way | Shown by |
|---|---|---|---|
| A probe in events | 9 times | No part has over a third. Without any planning a probe would cost 48 µs | The table above |
| Applying | About 3 times | Nine pages of memory for a check, at 60 to 290 ns each. Traces are a 37th of the results and two fifths of the time | [Its roofline](applying.md#the-roofline) |
| After a repair | | Applying still takes 1.1 cores for about 15 s | The table above |
| Messages | About 4 times | Each call runs with cold caches, so only fewer calls help, and those delay detection | [The beat](moving-messages.md#the-beat) |
| Reads | 4 times, and 16 for the slowest | A quorum for each. A count visits every shard. Much of the listing is `bench`'s own scoring | [What a read costs](cost-of-reads.md) |
| Memory | Twice | An event's sites, search and detours, and the collector's room | The heap's profile |
| Reach | | **Grouping, and not cores.** Most misses have 99% of their paths, and some of another event's | The precisions above, which are the same in `eval`, where no planner is short of time |

**Three wrong guesses.** Gathering wide sites was thought to be the sites' cost, and was 1% of it: predicting detours was. A narrow event was thought to get under half of its vantage point's probes, and gets 70 to 77%.
And a stalled peering was thought to need more probes. It lacked 1,577 paths that another event had, and only 6 that none had.
