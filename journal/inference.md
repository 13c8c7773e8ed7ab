# Choosing samples, and what to infer from them

## The problem

At full size the busiest vantage point of a core link holds 50,000 to 200,000 affected paths, and has 2,400 probes to spend
in ten seconds. Something must be inferred. The events differ in what predicts a path: the link it crosses (a failure), its
place in the route tree (an IGP change), or its origin AS (a policy change). The planner is not told which it has.

The figures here are single `eval` runs made while building, each on the code of that moment. "Small" is 40 vantage points
with a 3,000-path failure. "Eighth" is 50 vantage points on 2 shards, with sizes and limits scaled to match.

Two designs were built. The first sorted paths into pools by their leads, and lost to a learnt model.

## First design: pools and rules

Paths that crossed the same leads formed a pool. A pool whose samples all moved was reported, and a mixed one was graded by
the nearest samples. It is whole at `036256c`; its own files are in [`inference/pools.patch`](inference/pools.patch).

| Step | Result |
|---|---|
| Report a pool at an 80% chance; sample in proportion to expected errors | Small: reach in 25 s, but precision fell to 18% for a moment, and 5 of 7 events were false |
| Report at 95%, and only after 8 moved samples | No false events, but recall stuck between 0.65 and 0.83 |
| Sample by what the next probe gains | Small: all paths in 15 s |
| Share evidence between pools behind a hop that no path has kept | Needed more than once, see below |
| Trust a well-filled cell of the belief table down to 70% | A link joining a balancer: precision 0.73. Taken out |
| Let a rule's pools go without samples of their own | Eighth, a router that cuts off a vantage point: recall 0.77 to 0.9997 |
| Pass proved rules between shards; hold back new leads for 3 s | Full size, one seed: reach from 8 s to 3 s, together with other changes |

### Wrong guesses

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

### Why it was dropped

It was tuned on one failure at a time. Two full-size mixes of 24 overlapping events, 30 s apart and each undone after 125 s,
showed what that hid: `reached_share` was 0.33 and 0.125, with 6 and 8 false events and 6 falsely verified paths, and the
planner took 70% of the CPU. Each kind of event had got a rule of its own, and the rules did not add up when a policy change
had both a border and a set of origins.

## Second design: a learnt score, checked by cells

One probit regression over hops, borders, branches and origins replaces the rules. On its own it is too sure of itself,
since a route's traits are far from independent. So a second stage sorts paths by score and counts how often each sort
really moves, and only that count decides what is reported.

Tuning used events of our own at a quarter of the size: 100 vantage points on 4 shards, with the cap scaled to match.
The sets of events overlap but are not the same, so the rows show a trend and no more.

| State | Events reached |
|---|---|
| The two stages, on the old grouping | 14 of 24 |
| Events of one origin kept apart from wide ones; background work paced; scouts for new links; look-alikes vetted | 18 of 24 |
| The cap shared by load; a fair undo panel; surprising stays asked again | 23 of 30 |
| Small events held back beside large ones; other fixes | 25 of 30 |

The steps within a row were not measured one by one. [Benchmarks](../docs/benchmarks.md) has the final figures on
scenarios that were kept for reporting, and the effect of switching single ideas off.

A later set of 48 events is in [`inference/tuning/`](inference/tuning/). Run it with `eval --shards 4 --hop-cap 250`. Its
events are 35 s apart, which is harder than the shared mixes. Any change sends a run down another course, so a difference
of two or three events is noise.

| State | Reached | Median `reach_s` | Duplicates | Precision of 0.99 | False events | `icmp_dropped` |
|---|---|---|---|---|---|---|
| As above | 30 | 30.8 | 101 | 40 | 7 | 1.8 to 4.2% |
| A fork asked six times; fewer vetting traces | 32 | 32.8 | 105 | 37 | 9 | 2.1 to 4.2% |
| A border searched once it can be afforded; an event of one origin follows its cause | 33 | 29.5 | 97 | 41 | 8 | 2.2 to 4.8% |
| Vetting traces under the hop cap; slow surges parted | 34 | 27.5 | 81 | 43 | 7 | 1.5 to 4.2% |
| A small event searches behind a new link | 33 | 30.8 | 89 | 39 | 9 | 1.6 to 4.2% |

The last was kept for the event that it was made for, whose recall went from 0.13 to 0.94. That run also had the watch try
other origins behind the new link of an event of one origin, which showed no gain by itself and was taken out.

On the same full-size failure of a link between two ASes (`core-link.yaml`, seed 7), the pools had 93.7% of the paths after
30 s and the model 97.5%.

### What failed on the way

- **Junk swallowed real events.** A background change that had once looked wide took in whatever touched it. Now an event
  keeps the kind that it was born with.
- **Two leniencies fed each other.** While routing converged almost any change could join, and any change that joined
  late was taken as a sign that routing was still converging.
- **Tidying starved the watch.** Dozens of small open events each verified and traced in peace, and a new failure went
  unseen. Such work now has 30% of the budget together.
- **The undo panel was a biased sample.** It took paths as they were seen to move, and the search dwells on odd paths. In
  one run 1% of an event's paths, which belonged to a balancer, held 30% of the panel, and the undo of 3 million paths
  was not seen in a minute. Drawn evenly from all reported paths, the panel saw it in 2.5 s.
- **Being right once is not enough.** `reach_s` must hold until the undo. One run had every path at 10 s and gave up 1.7%
  of them at 25 s, after about one sample in a hundred had been aimed behind the point where its detour rejoined. A stay
  that surprises is now asked again at the surest hop, and a cell is taken back only below a chance of 90%.
- **An even share of the hop cap** held an event behind one vantage point to 62 probes a second of its 300. The share now
  follows the event's paths.
- **A border was turned down once and for all.** A young event could not afford the 144,000 paths that one vantage point had
  across its border, and never asked again: recall 0.014. It now asks whenever it has doubled.
- **Tracing paths that had stayed** took a fifth of the budget with no event, and more under noise, where a trace never
  heard every hop and was tried again. Under the hop cap and with fewer tries, `icmp_dropped` went from 3.3% to 2.3% in
  `calm.yaml`, but only from 37% to 29% in `noisy.yaml`.
- **Silence proved a return.** A trace that heard nothing matched an earlier dark route, and 4 paths were served as
  `unchanged` with no reply to show for it. That is now an inference, as it was for a move.
- **A bug that looked like bad inference:** the time to the next assessment was worked out afresh from the event's age at
  each look, so it kept receding.

## What no method can do here

The simulator picks among equal next hops by the flow's hash modulo their number. When one of three fails, half of the flows
on the other two change places too, and nothing visible says which. Routers with resilient hashing would not do it.
The simulator was left as it is, since many routers do.

`go test ./internal/lab/network -run '^$' -bench Luck -benchtime 1x -scenario FILE` counts such paths. In `core-link.yaml`
and `failover.yaml` they are 49.3% of the event, and the busiest vantage point needs 369 s for them at one probe each.
So the reach targets cannot be met on those two files with their own seed. Of our 48 tuning events, two had any.

## The shared mixes

The first halves of the two shared mixes, at full size, reached 9 of 24 events, against about 33 of 48 in tuning. So the quarter-size
events were too kind, or we fitted them. They also let a router give twice the replies for each vantage point. From `eval --explain`:

| Miss | What is known |
|---|---|
| `mix-provider`, a failure of 2 million paths: recall 0.0001 | It swaps one hop for another and nothing else. The event formed but never made a lead of that hop. We suspect that both were marked as a balancer's choices. Not proved |
| `mix-internet`, a failure of 1,000: recall 0.85 | The change is at the last hop that answers. Most missed paths were shown as `unchanged`, **which is wrong**, and so were some in six other events. A probe of a hop that the path kept would do that |
| `mix-internet`, an IGP change: 0.92 | The rest were deferred for budget, and said to be |
| A black hole and a failure of 80,000: 0.29 and 0.52 | The floors are 271 and 131 s. Not traced further |
| Peering and policy changes: 0.93 to 0.99 | Mostly paths in no ledger or inferred to be unchanged. The large ones showed as 31 to 88 events |

The first two come before any further tuning.

## What to try next

- Split an event after the fact, by when each of its causes appeared. The worst runs left are a large event taken into an
  earlier one whose routers still seem to converge.
- Share what is learnt of balancers and rationing routers between shards. Each of 16 now learns it alone.
- An event that cuts a vantage point off: its paths lose every hop, so they resemble every other event at once.
