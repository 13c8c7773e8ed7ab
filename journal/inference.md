# Choosing samples, and what to infer from them

## The problem

At full size the busiest vantage point of a core link holds 50,000 to 200,000 affected paths, and has 2,400 probes to spend
in ten seconds. Something must be inferred. The events differ in what predicts a path: the link it crosses (a failure), its
place in the route tree (an IGP change), or its origin AS (a policy change). The planner is not told which it has.

The figures here are single `eval` runs made while building, each on the code of that moment. "Small" is 40 vantage points
with a 3,000-path failure. "Eighth" is 50 vantage points on 2 shards, with sizes and limits scaled to match.

## What was tried, in order

| Step | Result |
|---|---|
| Report a pool at an 80% chance; sample in proportion to expected errors | Small: reach in 25 s, but precision fell to 18% for a moment, and 5 of 7 events were false |
| Report at 95%, and only after 8 moved samples | No false events, but recall stuck between 0.65 and 0.83 |
| Sample by what the next probe gains | Small: all paths in 15 s |
| Share evidence between pools behind a hop that no path has kept | Needed more than once, see below |
| Trust a well-filled cell of the belief table down to 70% | A link joining a balancer: precision 0.73. Taken out |
| Let a rule's pools go without samples of their own | Eighth, a router that cuts off a vantage point: recall 0.77 to 0.9997 |
| Pass proved rules between shards; hold back new leads for 3 s | Full size, one seed: reach from 8 s to 3 s, together with other changes |

## Wrong guesses

- **"Sample where the expected errors are."** A pool of 8,000 paths with 100 clean samples still "holds" 40 expected errors,
  and a pool of 40 paths at even odds holds 20. So the small pools got under 2% of the probes and were never finished. But
  the 101st sample of the large pool corrects almost nothing. What counts is the gain of the next probe: for a pool it falls
  with the square of its samples, and for a graded path it is its chance of error times the paths that it speaks for.
- **"Samples are samples."** Paths that were picked because their destination had moved elsewhere were later sorted into a
  pool, and made it look all moved. Such samples are now kept apart and give a pool no rate.
- **"More leads, finer pools, better inference."** Sixteen shards each sent their first zones, and an event had 100 to 270
  leads and 3,000 pools within seconds, most with no sample. One failed link explains them all, so the search for the fewest
  hops that only moved paths cross matters more than anything else for a large event.
- **"A reply from the old hop means that the path stayed."** Only if that hop is one that moved paths leave. Aiming by a
  predicted route spreads the probes but hit kept hops, and 1 to 3 false stays in a pool were enough to block inference.
  A doubtful stay is now asked again at the best hop, and a lone stay among moves is traced.
- **"A small change is cheap."** One destination moving to another provider leaves different core links at each vantage
  point. Following all of them made candidates of most paths, and a full-size `eval` managed 34 simulated seconds in ten
  minutes. A hop now has to earn its place as a lead.

## What no method can do here

The simulator picks among equal next hops by the flow's hash modulo their number. When one of three fails, half of the flows
on the other two change places too, and nothing visible says which. The busiest vantage point then needs minutes. This is
what the core link of `core-link.yaml` happens to be, and it is the usual cause when a failure's recall stops short. Routers
with resilient hashing would not do it. The simulator was left as it is, since many routers do, and the event's estimate of
paths not found shows the gap.

Switching single ideas off is measured in [benchmarks](../docs/benchmarks.md).
