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

A ledger keeps the first 8,192 traces whole and joins their new routes in a graph. A best-first search goes from the vantage
point to the first hop from which the rest is known: the path's own old route beyond the change, or the stored route of another
vantage point in the shard to the same destination. A link's chance is its share of the traces, with more weight on those
that shared rare old hops with this path. Links back to the own route are strongly preferred. Other routes are read only
if the own route is not plainly within reach. If the search finds nothing, or most traces broke off, a sibling's detour is spliced in.

The planner still aims its probes by splicing, which takes about 1 µs.

## Results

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

## Options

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

## What failed

- **Origin ASes** looked like the natural key and added nothing. Few origins are traced, and a shared old hop says the same.
- **A greedy walk**, taking the likeliest next hop each time, reached 0.13 at seed 96. It heads for other destinations.
- **Tracing first the paths for which the search finds nothing** changed 0.574 to 0.577, and 0.363 to 0.357.
- **Borrowing any current route.** After a second failure, the first event's detour took on the second's. Only routes measured
  before the event are borrowed.
- **Trusting every dark trace.** One trace that a rationing router cut short outranked a hundred good detours.

## What is left

- Passing the ceiling takes a probe of each path at the balancer. At seed 96 the budget allows one for a quarter of the paths.
- A vantage point that is cut off behind a silent first hop gets no prediction: its few dark traces came while routes were
  converging, and a detour needs an answering old hop. That is the missing third of `link_down` at seed 1.
- A trace carries over an old hop where the one that replaced it was silent, and so can miss the change.
- Sharing traces between shards through the catalog would add about 0.05 where few vantage points are affected.
