# Choosing samples, and what to infer from them

*Replaced by [beliefs and causes](beliefs-and-causes.md).*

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

## Tuning at full size

The first halves of the two shared mixes reached 9 of 24 events (`c8ca821`), against about 33 of 48 at a quarter of the size. Small networks
are kinder: a rationing router there has twice the replies for each vantage point, and fewer shards learn the same thing apart.
So tuning moved to [`inference/full/`](inference/full/): 50 events at full size, with the mixes' kinds and sizes.

The tool that paid most was a scratch build that sorts each event's missed and wrong paths by the planner's own belief (no candidate, set aside, stayed
by a probe, stayed by a trace) and prints every probe of a few from each sort. Nearly every fix below was read off that table, and few were what we had guessed.

One run each, of 45 events. `provider-5`, whose five large events share one AS, is left out: it reached none at first and two at `a6ae692`, and the runs between were stopped before its end.
The first row's events were 60 s apart and the others' 62.

| State | Reached | Median `reach_s` | Precision of 0.99 | Duplicates | `undo_s` within 30 | False events | `icmp_dropped` |
|---|---|---|---|---|---|---|---|
| `2690e64` | 31 | 28.5 | 39 | 187 | 29 | 53 | 2.1 to 6.2% |
| The [roll call](roll-call.md); slow events keep their paths; fewer vetting traces | 34 | 22 | 39 | 149 | 36 | 45 | 2.3 to 6.4% |
| [Stricter triage](noise.md); a trace shared between two events | 32 | 24 | 40 | 161 | 37 | 4 | 0.9 to 4.0% |
| A survey that finishes; cold cells tested again; a swollen cell's samples discounted | 35 | 22 | 41 | 192 | 37 | 7 | 1.0 to 3.9% |

Giving a slow event the knock-on changes at its ASes' other borders came later. It took the duplicates of two large policy changes from 88 to 35 and from 27 to 11, and both were still reached.

| What the table showed | Cause | Fix |
|---|---|---|
| 1% of a policy change was no candidate at all | The AS at the cause offers another route, and its neighbours choose again | The survey. Its gain is small: 65 s and 0.996 with it, 80 s and 0.994 without. For one origin it took a failure from 0.976 to 0.998 |
| The survey was a seventh done after 110 s | It shared the budget of the route traces, and then had too little weight. It also took in 3,000 to 7,800 origins that were only "near a new link", since every detour is new to some shard | Moved origins only, the largest first, at a weight of their own |
| 27% of a new peering was set aside as cold | 44 stays had written off a cell of some 100,000 paths, and cold paths get no samples | A large cell's chance has a floor, and cold paths return when their cell's chance rises |
| Moved paths were `unchanged` | A probe had found a hop that moved paths keep, or came before their router switched | Only a telling hop or a trace verifies a stay |
| The same, after a trace | Their new route begins at a per-packet balancer, so triage heard switching and ruled the whole move to be balancing | Switching that never returns to the old route moves the trial to another TTL |
| The same, in a small event beside a large one | The first trace showed both changes, and the large event took it whole | Zones that the owner has not touched are offered to other events |
| Small events stayed open after a policy change was undone | The undo's passing routes had been taken for new events, whose "old route" was the detour | A slow event keeps its paths |
| An event lost all it had learnt after 30 or 65 s | Its slow growth was taken for a collision with another | Not while it is young and its cause stands |
| Four paths were in no ledger | A loop lined up with silent hops of the stored route, and passed for the same route | A loop ends a route, as a refusal does |

### What did not work

- **Taking back wrong inferences at once** while an event is young. Most wrong paths at 15 s are already known to be wrong, and are held for a few seconds in
  case an undo has begun. Without that wait a quick undo emptied the event's record, which the tests caught. Precision is still as low as 0.4 to 0.8 in the first 15 s of some large events.
- **Making assessments cheaper by making them rarer.** Quiet events are now assessed a third as often, but a full-size `eval` is hardly faster. Scoring paths is under a fifth of it.

## The shared mixes

The whole mixes, at three seeds each, reached 92 of 144 events (`ab5349a`), against 35 of 45 in tuning. The network matters more than any late fix did:
one seed reached 19 of 24 and another 10. [`inference/mixes.csv`](inference/mixes.csv) has each event. The causes are from `eval --explain` on a sample of the misses.

| Misses | How many | Cause |
|---|---|---|
| Medium and large, with a floor over 100 s | 22 | Most lie behind a few vantage points, where no probe speaks for another: a new peering or a shifted prefix needs one for each origin, and a black hole several for each path. In one failure a single vantage point held 20,776 of the 21,274 missed paths |
| Small | 18 | Ten paths decide them. Those missed are a few at each vantage point: in no ledger, unanswered or inferred to have stayed. A black hole can miss 40% |
| Medium and large, with a lower floor | 12 | Half are changes between ASes with a recall of 0.92 to 0.98, and with up to 112 small events beside them. The rest are of five kinds |

- **Events at one AS take each other's paths.** In the worst seed six large events and a medium one share an AS. A failure there had every path
  but also 210,000 that had not moved, was not located, and saw its undo after 217 s.
- **A slow event can swallow a later one.** The two new peerings with no recall each began 75 s after a large change between ASes, which reported 99% and 69% of their paths as its own.
  This may be the price of letting a slow event keep its paths.
- **Some moved paths are still `unchanged`:** 19 of 2 million in that failure, and 7 of 78,000 in another. Each had been probed since the event began, so none counts as falsely verified. It is a wrong reading all the same, and its cause was not traced.
- **Few events are verified in time.** Verifying comes last, and got 1 to 8 of a vantage point's 300 probes a second in the timelines that we read.
- **`second-event`:** `first` takes about 50 s, probably since it infers nothing new where `second` is moving paths. But with that rule in place, one run at `ab5349a` had `first` in 15.5 s and never reached `second`.

## What to try next

- A new peering behind a few vantage points: learn the new peer's customer cone from all stored routes, so that one probe speaks for many origins.
- Split two large events at one AS after the fact, by when each cause appeared.
- Join the small events of a policy change to it for display, without merging their searches.
