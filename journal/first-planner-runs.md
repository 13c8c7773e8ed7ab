# The first planner's runs

These were the benchmarks of 0.1.0, on a simulator that routed all of an origin's destinations alike. [Benchmarks](../docs/benchmarks.md) has today's.
[Scoring](../docs/scoring.md) defines the scores, and [bench](../docs/bench.md) the runs. Bold figures miss their target.

Unless it says otherwise, a figure is one run on a simulated network at full size (400 vantage points, 250,000 destinations,
300 probes a second each) with default noise and the default hop cap, on AMD EPYC virtual machines of 8 cores and 32 GiB.
Runs vary widely, since any small difference sends the planner down another course.

The named scenarios were kept for reporting and are not in this repository; [`scenarios/`](../scenarios) has others like them. They are not wholly unseen:
misses in the own seeds of `mix-provider`, `mix-internet`, `second-event` and `quiet` were studied and led to fixes. The mixes' further seeds led to none.

## A core link fails, on the real cluster

`changewatch bench FILE --seed N`, with three servers and three machines of probers, [as for sizing](../docs/sizing.md). A figure is the worst of the three parts.

| Scenario, seed | Commit | `reach_s` | `undo_s` | `recall_120` | `precision_120` | `routes_120` | `duplicates` |
|---|---|---|---|---|---|---|---|
| *Target for `core-link`: 3 million paths* | | 10 | 10 | | | 0.95 | 0 |
| `core-link`, 96 | `305272d` | 7.2 | 2.7 | 1.000 | 1.000 | **0.23** | **2** |
| again ‡ | | 4.7 | 3.2 | 1.000 | 1.000 | **0.22** | **1** |
| again ‡ | | 7.2 | 6.7 | 1.000 | 1.000 | **0.23** | **3** |
| `core-link`, its own seed 2, in `eval` † | | **never** | | 0.55 | 0.98 | **0.31** | **34** |
| *Target for `second-event`* | | 20, 20, 45 | | | | | 0 |
| `first` | `305272d` | **51.2** | 3.2 | 1.000 | 1.000 | | 0 |
| `second` | | 16.3 | 2.3 | 1.000 | 1.000 | | 0 |
| `bystander` | | 23.3 | 4.2 | 1.000 | 1.000 | | 0 |

Few of `core-link`'s new routes are right, since its detour crosses per-flow balancers that [cannot be predicted](predicted-routes.md).
Each of these events was `located`. Three of the four `bench` runs had a false event.
[Sizing](../docs/sizing.md) has `failover`, and [the baseline](sizing-runs.md#against-the-baseline), which never reaches the event.

† At this seed the link is one of a per-flow balancer's, and 49% of the paths move at random. They need a probe each, which takes
the busiest vantage point 369 s, so [no method](inference.md#what-no-method-can-do-here) reaches it in time. Seed 96 was picked as one without such paths.

‡ In two parts the simulator once replied 0.25 to 0.44 s late. It lost nothing, but `bench` does not count such a run.

## By kind and size

`changewatch eval FILE --seed N` at `ab5349a`: the whole of `mix-provider` (seeds 11, 12, 13) and `mix-internet` (12, 22, 23), 24 events each. The first seed is the file's own.
A few planner fixes came later. [`mixes.csv`](inference/mixes.csv) has every event's scores.

| | Target | `mix-provider` | `mix-internet` |
|---|---|---|---|
| Reached within 120 s, of 72 | 90% | **45 (62%)** | **47 (65%)** |
| By seed, of 24 | | 10, 16, 19 | 17, 16, 14 |
| Medium and large at the first seed, of 16 | twice the best rival | 7 | 12 |
| The same by `zones`, `dtrack` and `sweep` | | at most 3 (`f15375a`), 0, 0 | 0, 0, 0 |
| Median `reach_s`; in the worst seed | 20 | **34.5; never** | **30; 51** |
| 95% of the paths within 120 s | | 55 | 60 |
| `precision_120` of 0.99 | all | **64** | **68** |
| No duplicate; `located` | 90% each | **37**; 66 | **32**; 72 |
| `undo_s` of 30 or less | 90% | **47** | **47** |
| Median `routes_120` | 0.95 | **0.83** | **0.89** |
| Verified in time, of those whose floor is 60 s or less | half | **1 of 46** | **2 of 37** |
| Estimate of completeness off by over 0.1; the most | | 9; 0.42 | 4; 0.39 |
| False events, of all reported | 0 | **2** of 2,501 | **5** of 2,655 |
| Paths falsely verified or unaccounted for | 0 | 0 | 0 |
| Probes dropped by rate limits, in the worst seed | 5% | 3.3% | 1.2% |

The rivals are our own rewrites of the published methods. Of all 24 events, `zones` reached 3 and 1, and the others none.
An event that is never reached has no `undo_s` either.

Each cell below has the events reached of six, their median `reach_s`, and the lowest `recall_120`.

| Kind | Small: 1,000 paths | Medium: 50,000 to 80,000 | Large: 0.5 to 2 million |
|---|---|---|---|
| `blackhole` | 4; 29 s; 0.57 | 2; never; 0.85 | 4; 50 s; 0.96 |
| `depeer` | 5; 18 s; 0.73 | 6; 15 s; 0.99 | 4; 49 s; 0.97 |
| `link_down` | 3; never; 0.93 | 5; 5 s; 0.72 | 5; 18 s; 0.99 |
| `link_up` | 5; 18 s; 0.86 | 6; 13 s; 0.99 | 2; never; 0.95 |
| `new_peering` | 1; never; 0.00 | 1; never; 0.00 | 3; never; 0.59 |
| `prefix_shift` | 3; never; 0.98 | 2; never; 0.31 | 1; never; 0.93 |
| `reweight` | 5; 30 s; 0.97 | 4; 17 s; 0.85 | 5; 8 s; 0.92 |
| `router_down` | 4; 22 s; 0.96 | 6; 8 s; 0.99 | 6; 12 s; 0.99 |

Failures and changes inside an AS are mostly reached. New peerings and prefix shifts mostly are not, and two new peerings were not shown as events of their own.
Of the 52 misses, 25 had a recall of 0.95 or more. [The journal](inference.md#the-shared-mixes) has the causes.

## Other networks

`changewatch eval FILE`, at `305272d`.

| Scenario | Result | Target |
|---|---|---|
| `real-as-graph`, on CAIDA's AS graph | `reach_s` of 10 for a core link, 12 for a depeering, 20 for a prefix shift, and **never** for a new link (recall 0.91) | 120 each |
| | **3** false events of 319; 2.4% of probes dropped by rate limits | 0; 5% |
| `quiet`: bad noise and no event | **4** false events of 301; **6.3%** dropped; no path falsely verified | 0; 5%; 0 |
| `recorded-france`, from RIPE Atlas (`ab5349a`) | All 102 paths that left the two hops are reported, and none that stayed | the same |
| `small` (`ab5349a`) | `reach_s` of 28.5 | 120 |
| `core-link`, seed 96; `second-event` | `reach_s` of 6; **48.5**, 8.5 and 19.5, much as on the real cluster | 10; 20, 20 and 45 |

## What each idea adds

Switching off one idea at a time, on 30 events at a quarter of the size, at `a798d58`. With nothing switched off, runs of nearly the same code
reached 21 to 25, so only large differences mean anything.

| Without | Reached, of 30 | Medium and large, of 19 | Median `reach_s` | False events | Dropped by rate limits |
|---|---|---|---|---|---|
| nothing | 21 | 15 | 43 | 7 | 7.0% |
| `infer` | 11 | 4 | never | 7 | 7.4% |
| `follow` | 18 | 13 | 52 | 9 | 4.5% |
| `watch-links` | 20 | 14 | 38 | 8 | 7.9% |
| `back-off` | 22 | 14 | 49 | 45 | 20.9% |
| `recheck` | 23 | 15 | 24 | 20 | 11.3% |
| `tomography` | 22 | 17 | 44 | 5 | 6.7% |
| `origins` | 22 | 16 | 33 | 5 | 7.3% |
| `neighbours` | 23 | 16 | 42 | 13 | 7.2% |

Inference doubles what is reached, and backing off from rationing routers prevents most false events. The last three show no gain here.

Two ideas were measured on one full-size event each. A failure that swaps one hop for another is reached in 12 s with the [`roll-call`](roll-call.md),
and never without it (recall 0.82). A large policy change takes 65 s with the `survey`, and 80 s without.
