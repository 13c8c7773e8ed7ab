# Discovering a path for 22 probes

## The problem

A path of 15 hops took 29 to 37 probes. A third went to the second look, which guards against a route that changes under the trace: every fork was taken for a possible change, so one balancer had all farther hops asked twice.
Most of the rest went to silence. Paths were drawn at random, whatever they were worth, and `status` divided by a constant.

## What each change gains

One vantage point, 200,000 routers, 50,000 destinations, 1% loss, one run each. The rules were tuned on seed 1.

| Change, by itself | Probes a path, seed 41 | Seed 42 |
|---|---|---|
| None | 31.8 | 28.5 |
| A branch is vouched for once it has come back after another, as only a balancer's does | 28.4 | 26.2 |
| A silence that eight paths have met, and none has heard broken, is asked once | 28.8 | 27.1 |
| The trace begins at the distance of the nearest address that has a route | 30.7 | 27.6 |
| Beyond a router that has only led to destinations, the later TTLs of a gap are asked once | 31.3 | 28.1 |
| Such a router vouches for the link to the destination | 31.4 | 28.2 |
| **All** | **22.6** | **22.4** |

Each run had 0 to 3 wrong routes, all by a hop whose probes were lost. None had a false address.

| | Before | After |
|---|---|---|
| All 250,000 destinations, seed 46: probes; wrong routes | 37.0; 7 | 22.8; 3 |
| 4% loss, seeds 43 to 45: probes | 31.3, 35.1, 32.6 | 20.6, 22.8, 21.1 |
| The same: wrong routes of 50,000 | 34, 45, 32 | 36, 39, 43 |
| [Rations](cheap-discovery/rationed.yaml), seed 53: probes; known after 150 s | 31.6; 10.3% | 25.8; 12.8% |
| The same: exact routes; right with their choices | 76.6%; 98.8% | **73.3%**; 98.8% |

`BenchmarkDiscovery` went from 28 probes a path to 20.6. The cold starts below took 15 to 30% more processor time on a loaded machine, and found 15 to 24% more paths.

**Under rations more hops are left unknown.** Asking silences three times again gave only 74.1%, so that is not most of it. Probably the core's routers, which a second look seldom asked, now get a quarter more paths a second. That was not measured.
More paths are exact at the same time, 9.4% of all for 7.9%, and the rest are asked again later.

**A wrong guess.** A branch at first came back only if its trace had begun after the other branch was last seen, lest a slow trace fake a return. A busy balancer's other branch has always just been seen, so that took 24.6 probes for 22.0. It now goes by when the branch was first replaced.

**The price.** A link that has failed twice looks like a balancer, on both its sides. A discovery that straddles a later change of two zones could then be spliced unseen.

## Borrowing hops was not merged

[The patch](cheap-discovery/borrow.patch) takes the hop before a known one from the atlas after 16 agreements, and measures it again at least once in 64 paths. The store takes such a route for an import of another flow, whose first mismatch only corrects it.

| `eval --shards 2`, 20 vantage points, one run each | Before | Every hop measured | Borrowing |
|---|---|---|---|
| [`internet`](cheap-discovery/cold-internet.yaml), seed 51: probes a path | 24.4 | 19.7 | 12.7 |
| Known at the end; of those, right | 49%; 98.9% | 57%; 99.0% | 79%; 98.9% |
| Recall of the early event; of the later | 13%; 41% | 19%; 46% | 28%; 62% |
| Seconds to detect them | 5.5; 6.5 | 8.0; 6.5 | 6.0; 6.0 |
| [`provider`](cheap-discovery/cold-provider.yaml), seed 52: probes a path | 25.1 | 20.6 | 13.9 |
| Known at the end; of those, right | 56%; 96.5% | 64%; 96.7% | 85%; **95.4%** |
| Recall of the early event; of the later | 17%; 40% | 21%; 45% | 28%; 57% |
| Busiest router, under a cap of 500 | 500 | 562 | 701 |

No run had a wrong answer by the scorer. But that is two runs, and by reading the patch allows three:

- **After a link fails, the atlas goes on lending it,** to up to 64 paths for each hop and vantage point. Those routes are dated after the failure, and read as current. These errors come with events, as those of stale imports do not.
- **A borrowed hop can be the old side of a proof.** A path that always took a rare branch is traced when the usual one fails, differs from its stored route at the site, and is `changed`.
- **The route is served as imported,** and its hops as carried. Nothing says "predicted".

A borrowed hop may put a path among an event's inferred ones. It may never verify it, show that it stayed, or be its old route. That needs the borrowed TTLs of each path in memory, where the two bits of a route's source are used up, and a rule in each place that takes a proof.
Most core hops are borrowed, so most paths of a large event could then not be verified until those hops had been measured, and that spends what was saved. So borrowing buys the first routes a third sooner, and no fewer probes in all.
Sharing the map between vantage points has the same faults, and [broke a promise](sketches.md) when it was tried. It was not tried again.

## The order

The watchlist's destinations come first, and then the others by weight. Weights within a factor of two are one rank, in which paths are still drawn at random: a strict order by traffic would send all vantage points to the same routers at once.

## The time left

The cap, rations or an event can hold a discovery far below its budget. Each leader now counts the paths that a vantage point has found in the last minute, and `status` gives the longer of the times by that pace and by the budget.
The pace alone would be too hopeful, since the watch takes more as paths become known. A new leader goes by the budget for its first minute. The estimate was not compared with a real cluster's.
