# Predicting a moved path's new route

## The problem

A large event is reported in seconds, but under 1% of its paths are traced in two minutes. So `routes_120` is nearly all
prediction. It was 0.04 to 0.56 on `core-link`, against a target of 0.95. The prediction was one sibling's detour, spliced
into the old route.

## How we knew why

A throw-away aid saved each shard's traces at 120 s with 3,000 affected paths and their true routes, and replayed
predictors on them. It also asked the simulator for the new routes of 200 other flows of a path, keeping those with the same
old route. The share of the commonest is a **ceiling** for any predictor that has not probed that path. There were four causes:

1. **Per-flow balancers on new ground.** Nothing predicts them. The ceiling is 0.47 to 1, and under 0.95 in most events measured.
2. **The way on depends on the destination** after a change between ASes. A shard has about 1,000 traces for 19,000 origins.
3. **A rationing router just past the detour** is silent in most traces, so the commonest detour has a hole in it.
4. **A balancer that the flow met before** sends it the same way again. Splicing replaced that hop with the sibling's.

## The design

The ceiling on single routes cannot be passed without a probe of each path, so a prediction now gives **every equal-cost
choice**, and `route_sets_120` scores that. `internal/route/detour` predicts, and `internal/plan/routes` picks the traces.

1. **A map of routers.** An address names a link. Where one hop follows another, the first link ends where the second begins, so
   joining those ends finds the routers with no alias probing. A run of silent hops is a link too. A hole that a rate limit left
   then mends itself: another trace's answering link joins the same two routers.
2. **A walk.** At each router the path goes the way of the nine latest traces among those that shared the furthest router of its
   old route. That is its class, and needs no table of prefixes. It is back on its old route at the first router that it shares
   with it, and from there the balancers treat it as before. If no trace shows the way on, the route ends with `gap`.
3. **The choices** are all other ways of the same length, through the same ASes, between leaving the old route and joining it.
4. **Which paths to trace.** The learner tries each trace against its own prediction first, and keeps that record by what the
   prediction rested on. It asks for the classes with most expected errors, and for none once the risk is under 2%. A failed link
   takes 100 to 300 traces a shard, and a lost peering all that it is given.

A prediction depends on nothing but the round's traces and the path, so it freezes with the round.

## Results in replay

`go run ./journal/predicted-routes` runs the learner and the predictor on the simulator's truth, with no planner: every affected
path counts as reported. An event gets 160 traces a second for 100 s, within a third of each budget. A tenth of the new hops miss
half of their replies. Each figure is the median over events, with the worst in brackets.

Twelve drawn scenarios of middle size (seeds 2 to 23 that are 2 or 3 mod 4), the four busiest of 16 shards. All were used for tuning.

| Kind | Events | First design, single route | Now, single route | Now, with choices |
|---|---|---|---|---|
| `blackhole` | 8 | 1.00 | 1.00 | 1.00 (0.98) |
| `link_down` | 26 | 0.99 (0.58) | 1.00 | 1.00 (0.92) |
| `link_up` | 5 | 1.00 | 1.00 | 1.00 |
| `reweight` | 6 | 1.00 (0.96) | 1.00 | 1.00 |
| `depeer` | 5 | 0.84 (0.38) | 0.84 | 0.98 (0.80) |
| `prefix_shift` | 10 | 0.94 (0.09) | 0.89 | 0.93 (0.31) |
| `new_peering` | 4 | 0.78 (0.36) | 0.81 | 0.91 (0.71) |
| `router_down` | 8 | 0.72 (0.27) | 0.76 | 0.90 (0.42) |
| all: median, mean | 72 | 0.987, 0.876 | 0.993, 0.878 | 0.997, 0.941 |
| at 0.95 or more | | 43 | 45 | 55 |
| traces | | 127,766, at random | 78,219 | 78,219 |

So single routes are no better than before, with fewer traces and no other vantage point's routes. The gain is the choices.
The median flatters both designs, since most drawn events are small and local. Tracing at random gave the new predictor a mean of
0.924 with 127,766 traces.

A prediction takes 1 to 4 µs, and 12 where paths fan out over a whole provider. `BenchmarkAPI` streamed a core link's 2.85 million
paths with predicted routes in 9.4 s, with server and client on the same four cores of a busy machine.

## First results with the planner

The target of 0.95 was missed. These are from `eval` at 254e6a7, on seeds that were not used for tuning, with events that overlap.

| Scenarios | Occurrences | Median `route_sets_120` | Median `routes_120` | At 0.95 or more |
|---|---|---|---|---|
| drawn 26 and 30: 300 probes a second | 12 | 0.88 | 0.86 | 3 |
| drawn 27, 31, 35 and 39: 36 a second | 36 | 0.77 | 0.55 | 11 |
| all six | 48 | 0.84 | 0.67 | 14 |
| `core-link`, seed 201 | 1 | 0.38 | 0.44 | |

The replay is too kind in four ways.

- **Traces are scarcer.** At 36 probes a second the planner gives routes about 2 to 6 of them, and the replay 12. At 2 the replay's mean
  falls to 0.82. Four times the lane's weight added about 0.1 to two wide events, and cost one of them 0.08 of `verified_120`.
- **A busy router may be silent in every trace**, and then no trace mends the hole. The planner spares such routers on purpose, so where one
  was on the old route before the branch it was put back: 0.83 to 0.93 on one failed link. That rule has gone: see below.
- **Proofs come while routers still disagree.** One that went round a loop fitted no route, and left a quarter of one event's paths
  without any. Such a probe is now set aside: 0.66 to 0.79.
- **An old route may be wrong**: in a flap it is the return's trace, holes and all, and after another event it is a prediction, without its choices.

Taking in the traces that other shards share added 0.06 to 0.12 on three events with few traces a shard.

## Options

The twelve large events of `predicted-routes/wide-*.yaml`, run with `-of 4 -shards 1 -rate 40`. They are the hard kind.
One run's mean moves by about 0.01 by chance.

| Variant | Mean, with choices |
|---|---|
| **Chosen** | 0.744 |
| Without finding hidden tunnels | 0.689 |
| A tunnel needs 1 in 3 flows to go another way, and not 1 in 33 | 0.686 |
| Choices may cross other ASes | 0.721 |
| Also follow where the most alike trace goes now (`guide.patch`, on 1b1eb93) | 0.749 |
| Lending other vantage points' routes, with the truth saying which still hold (`-lend`) | 0.633 |

- **Hidden tunnels were the largest fault of the map.** All entrances come before the same exits, so they merged into one router.
  One new peering went from 0.36 to 0.95 once they were kept apart. The test is that a router sends a flow the same way
  whatever link it came in by.
- **A first guard against tunnels did nothing** beside that test: refusing two links in a row that should have been seen together
  and never were (0.749 with it, 0.747 without). It is in `guide.patch` too.
- **Lending lost.** The lent routes had not moved, and outvoted the traces. Lending only their ends, or only where the walk is stuck,
  was not tried. The first design gained 0.04 to 0.10 from those routes, but read them when asked, so a closed round's answer could change.
- **Sharing every trace between shards did not help these.** Before tunnels were found, one shard with all vantage points and 2.4 times
  the traces had a mean of 0.667, against 0.685 for two shards of four.
- **Taking a silent hop for the neighbour that is known to miss replies** (`missed-hops.patch`, on 254e6a7) took the middle-sized
  mean from 0.941 to 0.930, in a run that also had the stricter rule for dark traces. Truly silent neighbours are too common.
- **Offering a link only if traces take it to the same exit** (`towards-exit.patch`, on cf7d9e0) gave 0.766 against 0.760 on
  `wide-provider.yaml`, and up to twice the time for a prediction.

## Sorting the errors of whole runs

The replay has no convergence, no overlap and only mild rationing, and those turned out to be the causes. So a throw-away build saved,
at each event's checkpoint in `eval`, every shard's traces and the scorer's 2,000 paths with their true routes. Replaying a predictor on
those gives the scorer's figure exactly, in seconds, and says why each path is wrong. The set was drawn seeds 2 to 35: 117 occurrences at
first and 145 at last, a quarter of them at full size. Each row is the gain in mean `route_sets_120` over the step before.

| Step | Mean | Largest gains |
|---|---|---|
| Fill each trace's holes from the others before learning from it | +0.006 | 0.68 to 1.00, 0.60 to 0.88 |
| Find tunnels by a test of independence between link in and link out | +0.006 | 0.25 to 0.47, 0.11 to 0.33 |
| Offer a link only if the latest traces towards the same router take it | +0.009 | 0.45 to 0.72, 0.46 to 0.63 |
| Share between shards the traces that show a new pair of hops | +0.022 | 0.30 to 0.76, 0.54 to 0.84 with all shared |
| Fill no hole with what was heard in under 1 of 32 traces | +0.002 | 0.75 to 0.91 |
| Take a dark trace as far as others got | +0.002 | 0.79 to 0.92 |
| Fill the holes of the old route too | +0.011 | 0.26 to 0.90 in a flap |
| Drop traces that splice two busy routers | +0.002 | 0.84 to 0.95 |
| Keep the path's own parallel link among the choices | +0.003 | 0.89 to 1.00 |
| Follow any trace at a router when none is like the path | +0.004 | 0.47 to 0.88 |

- **A wrong choice costs far more than a missing one.** One hop that no flow could cross spoils every path that is offered it, and a missing
  hop only the flows that take it. Before the third step, more traces made some events worse: 0.46 to 0.23.
- **Putting back a spared hop was a mistake.** Where the hop had in fact changed, it joined two routers that are not one. With holes filled
  from other traces it gains nothing: 0.719 with it and without, on 72 small occurrences.
- **Sharing everything** gained 0.025 where sharing first sightings gained 0.022, for a third more stored traces. A trace taken while routers
  converge is always new, so the second, fourth and eighth sightings are shared too.
- **More budget for traces** helps only if it waits for the search. On 72 small occurrences, weight 12 in place of 1 gained 0.02 and reached
  43 events in place of 48. Weight 4 while no site presses gained 0.02 and reached 47. Reach moves by about 3 by chance.

On seeds that were not used for tuning, with the planner of b7bc787 on both sides (small: 43, 47, 51, 55, 59; middle: 26 to 46 in steps of 4):

| | Occurrences | Median `route_sets_120` | Mean | At 0.95 or more | Median `routes_120` |
|---|---|---|---|---|---|
| Small, before | 37 | 0.80 | 0.71 | 11 | 0.73 |
| Small, after | | 0.94 | 0.75 | 17 | 0.86 |
| Middle, before | 38 | 0.82 | 0.71 | 14 | 0.79 |
| Middle, after | | 0.95 | 0.82 | 19 | 0.88 |
| Both, before | 75 | 0.80 | 0.71 | 25 | 0.76 |
| Both, after | | **0.94** | 0.78 | 36 | 0.87 |

Both sides reached 49. Mean `verified_120` fell from 0.565 to 0.544, which is the price of the traces. One full-size seed, 13, had a median of 0.84 after.

### What lost

- **Lending other vantage points' routes when a path is read** (`lend-at-read.patch`, on a3bf30d) added 0.10 to 0.13 on wide events that stay
  under 0.55, took up to 0.32 from others, and 0.003 in the mean. A closed round could not use it, since its answers must not change.
- **Searching the map for a way back when the walk is stuck** (`bridge.go.txt`) added 0.002. It turned twice as many honest gaps into wrong routes.
- **Tracing again the paths that were traced in an event's first 30 s** (`trace-again.patch`, on the planner of a3bf30d) took one slow
  prefix shift from 0.78 to 0.86, and the mean of 72 from 0.771 to 0.779, which is within chance.
- **Judging a choice only by traces that came in by the same link** added 0.0005.
- **Weighing five times as many paths for each trace** gave 0.850 against 0.859 in replay. Tracing at random gave 0.844.

## Cost

In the first 100 s of `storm.yaml` the predictor took 103 of 1,168 CPU seconds at f3b9296, and 83 of those went on building the map.
It now takes 31 of 1,234, and 6 for building, though shards hold more traces. The machine was busy, so these are good to a fifth.

- **The map is built afresh, not grown,** since one trace can merge or part routers. It was built at each 3% to 6% of growth, and now at each 6% to 12%,
  which cost under 0.001 of the mean. A build takes about 3 µs a trace, and fills a few arrays in place of three lists for each router.
- **Half of the builds were for nobody.** The learner had its own copy of the book, and tried each trace against it even in the thousand
  small events whose paths are all traced. It now shares the ledger's book, and tries nothing until it is asked which paths to trace.
- **Each site built its own map** from an earlier event's traces, less its own. With shared traces that took 47 s, predictions included. It now strikes them from a copy of the event's map.
  On 109 small occurrences both ways reached 76, with a median `route_sets_120` of 0.96.
- **Traces are packed** at five bytes an IPv4 hop with no pointers. After 32 over the same hops, ever fewer are kept.
- Answers are not shared between paths. A prediction takes about 4 µs on the widest events, and goes by the whole old route, which few paths share.

## What is left

Of the mean over 145 occurrences, 0.18 is lost.

- **0.07: hops that no trace of the event has seen,** and 0.02 more where the traces do not join up. These are wide changes between ASes, at 0.15 to 0.6,
  most of all behind a few vantage points. Which AS comes next depends on the origin and on where the path entered, and there are more such pairs than traces.
- 0.04: paths that were not reported.
- 0.015: an old route that is itself a prediction, after an earlier event. It is served without its choices, and may hold the later event's detour.
- 0.02: the wrong way, though all its hops are known. Equal-cost ways of different lengths cannot be given, since the choices are by TTL.
- 0.007: a path that was traced while routers converged, and not since.

## The first design

It is in 78dd322, and gave one route for each path.
A ledger keeps the first 8,192 traces whole and joins their new routes in a graph. A best-first search goes from the vantage
point to the first hop from which the rest is known: the path's own old route beyond the change, or the stored route of another
vantage point in the shard to the same destination. A link's chance is its share of the traces, with more weight on those
that shared rare old hops with this path. Links back to the own route are strongly preferred. Other routes are read only
if the own route is not plainly within reach. If the search finds nothing, or most traces broke off, a sibling's detour is spliced in.

The planner still aims its probes by splicing, which takes about 1 µs.

### Results

`routes_120` from whole runs that end 121 s after the event. Full size is `core-link`. Quarter size has 100 vantage points,
an event of 750,000 paths with `converge: 1s`, 4 shards and a hop cap of 250. Seeds 4 and 5 were not used for tuning.
These runs came before the last rule for holes, which in replay adds 0.03 at seed 102 and at most 0.002 elsewhere.

| Event | Seed | Before | After | Ceiling | Recall, if under 0.97 |
|---|---|---|---|---|---|
| full `link_down` | 96 | 0.06 | 0.26 | 0.47 | |
| | 101 | 0.57 | 0.57 | 0.76 | |
| | 102 | 0.45 | 0.58 | 1 | 0.70, then 0.63 |
| `link_down` | 1 | 0.66 | 0.66 | | |
| | 2 | 0.23 | 0.36 | 0.47 | |
| | 4 | 0.08 | 1.00 | 1 | |
| | 5 | 0.90 | 0.87 | 0.91 | |
| `reweight` | 1 | 0.67 | 0.96 | 1 | |
| | 2 | 0.47 | 0.51 | 0.57 | |
| | 4 | 0.05 | 1.00 | | |
| `depeer` | 2 | 0.38 | 0.46 | 0.62 | |
| | 4 | 0.22 | 0.43 | 0.58 | 0.61, then 0.99 |
| `router_down` | 5 | 0.98 | 0.99 | | |
| `link_up` | 4 | 0.73 | 0.74 | | |
| `new_peering` | 4 | 0.41 | 0.53 | | |
| `prefix_shift` | 4 | 0.33 | 0.23 | | 1.00, then 0.48 |

`link_down` and `reweight` at seed 4 seem to hit the same link. The last row is luck of the search, not of the prediction: with
hop caps of 249, 250 and 251, recall was 0.50, 1.00 and 0.57 before, and 0.49, 0.48 and 1.00 after. The jump in recall of
`depeer` at seed 4 is probably luck too.

With that rule, the whole of `core-link` went from 0.06 to 0.30 at seed 96, and from 0.45 to 0.61 at seed 102, where recall was
0.70 and then 0.63.

**The cost** is time to serve. A path took 1 to 3 µs, and now takes 3 to 5 µs where it rejoins its own route and up to 20 µs where
others are read. `stream-predicted-s` of `BenchmarkCoreLink` went from 0.4 to 1.4 s, and with seed 96 from 0.8 to 9.2 s.

### Options

Shares of right routes in replay, with a slow prototype of the search.

| What the search may use | Seed 96 | Seed 101 | `depeer` 2 |
|---|---|---|---|
| One sibling's detour | 0.05 | 0.56 | 0.37 |
| The shard's traces | 0.13 | 0.54 | 0.37 |
| Those and the shard's routes to the destination (**chosen**) | 0.23 | 0.58 | 0.43 |
| The same, without weighing traces by shared old hops | 0.19 | 0.53 | 0.36 |
| The same as chosen, and origin ASes | 0.23 | 0.58 | 0.41 |
| Every shard's traces | 0.28 | 0.63 | 0.45 |
| Every shard's routes to the destination | 0.35 | 0.59 | 0.43 |

Other shards help, but 400 routes for each path would cost 16 times the reads, and an answer would no longer depend on one
shard's version alone. Reading only 8 of the shard's routes saved about a quarter of the time and cost up to 0.09.

### What failed

- **Origin ASes** looked like the natural key and added nothing. Few origins are traced, and a shared old hop says the same.
- **A greedy walk**, taking the likeliest next hop each time, reached 0.13 at seed 96. It heads for other destinations.
- **Tracing first the paths for which the search finds nothing** changed 0.574 to 0.577, and 0.363 to 0.357.
- **Borrowing any current route.** After a second failure, the first event's detour took on the second's. Only routes measured
  before the event are borrowed.
- **Trusting every dark trace.** One trace that a rationing router cut short outranked a hundred good detours.

## The cost of asking which paths to trace

On real servers, `bad-day.yaml` with seed 66002 spent 150 of 1,232 CPU-seconds in `Learner.Wanted`, inside the call for a prober's orders.
Each vantage point had about 200 paths of each event predicted every second, also when no prediction was in doubt, or the cap refused every trace.

| Change | Why |
|---|---|
| `Weigh` only walks the route | Its choices took half the time, and have no bearing on what it rests on |
| A router's long lists of traces are sets of bits too | Finding the traces that two routers share took 39% of a prediction |
| The lattice finds its places by TTL, and skips links that no new route takes | Those took 25% |
| A vantage point's paths are weighed only as fast as they are traced | It falls to 12 a second, and is back at the full rate after three calls |

The first three were not timed alone. Applying the last to a shard of three vantage points or fewer saves little, and it made two stories fail on one seed of ten more than before, so it does not apply there.
