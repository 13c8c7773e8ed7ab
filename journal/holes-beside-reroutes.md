# A black hole beside reroutes

**Problem.** On three real servers at full size, a black hole of 48,793 paths never got an event. A de-peering took its paths, and had a precision of 0.41. In another run a hole was first shown after 104 s.
Neither repeats in `eval` on the same seed, so the causes were found by logging each step of a hole's paths in `bad-day.yaml`, cut down to 8 and 20 vantage points with a full-size load on each. That they caused those two runs is inferred.

**The rule.** An outage's evidence never waits behind a reroute's, and a reroute's few silences tie no outage to it. `triage/silences.go` has the first half, and `cause` the second.

## Why it was late

| Cause | How it showed | Now |
|---|---|---|
| A silent path waited for like paths, and then in a lane of fixed weight | Of 138 silences, 135 fell out of a queue of 16 | It is traced before all other work, up to 8% of the budget. The check that confirms it goes first too |
| A site that had the path in doubt was given its silence, and could not read it | | Only an outage's site is |
| The watch leaves a reroute's paths to it, and the reroute's own silent checks were dropped as needless | 809 silences, and not one trace | A few are asked again at the highest TTL, and then traced |
| A reroute took the trace of a path that had both moved and gone dark | | Its break is put to the pool too |
| The roll call skipped the paths that a reroute had, or doubted | Nine calls of nine had nobody to ask | It asks whether their destinations answer |
| A call was dropped as a ration, since the sighted path's destination never answers | One had found 47,065 paths cut off | Four samples whose destinations have fallen silent outweigh that |
| A site of imports needed four samples in its own cell | At 20 probes a second it had three, and 20 in the other cells | Eight in the whole call will do, if none has stayed |

## Why it was mixed

| Cause | Now |
|---|---|
| A dark site at a hop that kept some paths had the hops and borders beyond it as keys, and so drew in any reroute that left them | It has no keys |
| A reroute's site that was dark while routers converged tied the hole by the time alone | It ties none, if under 15% of its event is cut off |
| A reroute whose detour led into the hole counted as dropping packets itself | A path that vanishes after three new hops has been rerouted |
| An event with both was never split if they lay in one AS | It is split unless they are tied |
| A new peering's silences, on the way to a few origins, founded the event, and the hole joined by the time alone | A site far beyond its break ties no hole in another AS, as one origin's already did not |
| A hole's site was dropped if a reroute had the same cell | It is kept, unless that has emptied the hop |

## What the earlier traces broke

[Tracing every silence](silence-first.md#why-not-every-silence) had been tried, and failed four tests. This time:

- The grouping of a hole that is found late needed that patch's change to `foreshadows`.
- Two sites whose traces end at the same hop, found 6 s apart, were two events. They are now tied within 9 s.
- **A de-peering was first seen in the silence before its detour.** Its site stayed dark, went on asking only for silence, and kept roll calls off its paths. Its recall fell from 1.00 to 0.07. The first guess was that it had lost its keys, which was wrong.
  A site whose last eight traces have got through, within 35 s, now ceases to be dark. That brought the recall back to 1.00.

## Figures

`bad-day.yaml` at full size in `eval`, before and after. Any change redraws a run.

| Seed | The hole is shown | It is reached | Its precision | Events reached |
|---|---|---|---|---|
| 72101 | 11 s, 8 s | never, never | 0.85, 0.84 | 3, 3 |
| 72103 | 14 s, 10 s | 82 s, 76 s | 1.00, 1.00 | 5, 5 |
| 72104 | 15 s, 18 s | 80 s, 82 s | 1.00, 1.00 | 5, 5 |
| 72105 | 9 s, 10 s | 80 s, 64 s | 1.00, 1.00 | 5, 5 |

Those runs lacked the rule for a site far beyond its break. With it, on seed 72101, the hole was shown after 8 s and reached after 16, with a precision of 1.00. But the de-peering there then kept 11,756 paths of another event, and was not reached. That was not traced.
On seed 72106 the hole was shown after 10 s and reached after 11, as before, and four events were reached, against three.

With 20 vantage points, the hole's precision on seeds 6 and 86001 was 1.00 and 0.99, against 0.51 and 0.59 for release 0.5.0. With 8, it was shown after 10, 13, 14 and 22 s, against 11, 16, 18 and 24 just before. Those runs had only part of the change.

Nine small drawn scenarios (`eval --draw 88003`, and every fourth to 88035) ran before and after this and the two fixes to repairs, [the next failure](bugs/failure-after-repair-missed.md) and [false rounds](bugs/imports-reopen-event.md):

| | Before | After |
|---|---|---|
| The four holes are shown after | 12, 17, 18, 41 s | 14, 15, 17.5, 19.5 s |
| Events reached, of 58; never shown | 45; 3 | 43; 2 |
| Runs with a wrong answer | 6 | 6 |
| False events; false completions; repairs called unseen | 1; 1; 3 | 0; 0; 0 |
| Late closings; repairs shown as events | 3; 1 | 7; 3 |
| Duplicates | 20 | 26 |

The last two rows are worse, and nine runs cannot say whether that is chance. The seven late ones had 13 to 2,566 paths each, and none was a hole's.

**Cost.** A vantage point spends up to 13% of its budget on silences while it has them, and a failing link's brief silences are traced too.

## What is left

- Reaching a hole still takes 60 to 80 s where one vantage point has most of its paths. That was not looked into.
- A dark site that keeps some of its paths takes no trace that gets through, so it seldom ceases to be dark. Letting it take them could turn a true hole into a reroute, and was not tried.
- Two outages that begin within 4 s are one event, wherever they are.
- A hole on a detour, at a hop that no stored route has, shows only through the paths that have been traced onto that detour.
