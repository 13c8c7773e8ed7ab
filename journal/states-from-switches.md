# A path's state follows from the switches

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

A round's paths were kept three times: in the planner's accounts, in its stack of detours for each path, and in marks that the shard
put on each path's recent routes. As it applied an entry, the shard searched those for a proof and ran the route predictor. So each
order of event, undo, import and election needed a rule in two places, and a better rule changed what an old log meant.

## What was built

The leader takes the union of what the listing has for a round's switches, compares it with the ledger, and logs the difference.
It reads a path's facts only if that path was probed, has an earlier route, or is moved by a second round. It keeps nothing that a
successor needs. The shard stores records and concludes nothing. Its old rules are in the files named `format2`.

## Where routes come from

| Option | For and against |
|---|---|
| Answer from `RouteAt` at read time | Not built. Only a leader has the model, and a closed round must not change |
| Log both routes of every path | Not built. By the figure below, 140 MB for the old routes of a core link alone |
| **Bitmaps, and a record only where the stored route will not do** | Built. The shard copies a route into a round before it replaces it, which needs no judgement |
| Also log by bitmap that an old route is another round's prediction | Not built. It needs a frozen copy of the other round's detours, and the worst case without it is bearable |

`BenchmarkAShardsShareOfACoreLink` has 187,500 paths, a sixteenth of three million. Times are for deciding and applying, on one busy core, without the listing's.

| | Entries | Logged | Time | Longest entry |
|---|---|---|---|---|
| The link fails | 1 | 102 kB | 5 ms | 5 ms |
| Its whole detour fails, untraced | 92, of which the first reports every path | 8.6 MB | 2.2 s | 55 ms |

In the second case the last old route is right after nine seconds.

## What went wrong on the way

- **A path that passed to another event lost its state in the first,** though it had crossed that event's lead. That was all of `unaccounted_paths`: 1 to 3 in three of nine small runs. It now stays as `inferred_unchanged`. The first event must also remember having reported it, or its old route can be served as current.
- **A proof was given to a much later event,** when the model redated the first one's switch and a black hole had the path too. The taker must now own the move, or have begun within 15 s of it.
- **Slight switches that came early set a round's first sign,** so probes from before the real cause passed for proofs: `false_verified` was 14 and 2 on drawn seeds 2003 and 2031. With no proof older than the switches of a twentieth of the paths, later builds still had 183 and 116: one link had been left for two causes, or the earlier cause had 6% of the paths. The bound is now half the paths, or the round's showing if that is earlier, and holds for proofs that are passed on too. Seed 2031 then had 1. The model changed meanwhile, so that is not this rule's gain alone.
- **A detour's failure lacked the paths that were never traced on the detour,** two thirds of them in the stories. The first switch learnt the second's detour as its own, so the second was never applied, and replies from it counted as foreseen. A switch on a detour is now applied in its turn.
- **Paths that were first imported on a detour made a switch of the repair,** if they were traced again in the second of the undo. A return is now allowed the time that routers take to converge.
- **After an upgrade the model had no facts,** so an open event lost the paths that were stored on its detour. The leader reads them from the history.

## Proofs only from after a round was shown

That would rule out a proof of an earlier cause, but for merges. It cost nothing on 22 small occurrences (`verified_120` 0.994 against 0.992), whose paths are all probed again.
We did not take it. The search cannot know when a round was shown, so it would not probe a large event's first paths again. And an event that is split off is shown late,
so its proven paths would stay in the wrong one.

## Tracing the worst predictions first

The earlier planner traced the paths whose predictions rested on fewest traces. We [ported that](states-from-switches/worst-predicted-first.patch), without its
learnt record of errors, and ran six drawn events with `--only` for 135 s, once each. It won two and lost two, so paths are still drawn at random.

| `routes_120` | 2031 e1 | 2031 e2 | 2003 e2 | 2003 e5 | 2003 e6 | 2011 e5 |
|---|---|---|---|---|---|---|
| At random | 0.72 | 0.62 | 0.26 | 0.47 | 0.78 | 0.53 |
| Worst first | 0.65 | 0.64 | 0.25 | 0.42 | 0.83 | the event was missed |

With three times the weight for such traces, on a later build, it did better in four of seven and worse in three. The one large gain was an event at a single vantage point (2011 e1: 0.80 to 1.00).

Teaching each shard's book its own traces whole, in place of the switches' examples of them, changed `routes_120` by at most 0.02 on nine of ten occurrences, and gained 0.07 on one. It was left out.

## Where it stands

We made 17 runs (five drawn seeds, four of `flap.yaml`, eight of `n-healed-black-hole.yaml`, all tuned on). The means of 73 occurrences were:

| | `recall_120` | `verified_120` | `routes_120` | `route_sets_120` |
|---|---|---|---|---|
| The earlier planner | 0.913 | 0.740 | 0.802 | 0.843 |
| This | 0.916 | 0.757 | 0.801 | 0.831 |

Those are the occurrences of the 13 runs that both have played. In all 17, `false_unchanged`, `revised_answers`, `unaccounted_paths`, `false_complete` and `wrong_current` were 0.

**`false_verified` was 9 on seed 2031 and 34 on 2047.** On 2047 they came in the second in which an event of an earlier cause was wrongly merged into a later one. We did not trace those of 2031.
A merge must pass on every proof, or it would revise an answer, so no rule about proofs can end this. Untried: keep the merged event open until the other has proven its paths afresh.
