# One closing rule: a repair needs a reply from the lost hop

**Not merged yet.** It is [a patch](one-closing-rule/rule.patch) on `0fb47e62`, with its tests and documents, and it removes two known issues. The figures below are from before the changes to [grouping](one-cause.md) and to the shares of samples, so measure it once more. On `0fb47e62` the planner's, the pool's and `eval`'s tests pass with it, but for one seed of `TestAFailureThatWaitsForARepairIsShownForThePathsThatStayAway`, which [failed without it too](bugs/deserted-by-a-small-sample.md).

**Problem.** A round that closed was taken for mended unless a rule doubted it: its host was ending, most of its paths had a home elsewhere, or most traces went round its cut. Each false all-clear needed one more rule, and two were open. An outage that paths got round by as many hops was never traced, since checks found them at a site beyond the hole. A detour whose router fell silent matched the old route.

**Decision.** Turn the burden round. When a round ends has not changed. But it is marked `repair_unseen` unless paths that are back draw replies from the first hop that the event had cost them (`undo/proof.go`). A check is proof if it asked that very hop. Otherwise a trace must, and it may not spare that hop's router. `endsWithHost`, `sawRepair`, `notePassage`, `noteWitness` and the count of bypasses are gone.

Three details were kept from the old rules, or are needed for the new one:

- A hop that an earlier event had cost the same path is passed over, since that one's repair brings the path back there.
- A path that only gained hops, or lost silent ones, has its site's hop in place of a lost one.
- A quarter of a shard's latest returns must be answered, and shards with a tenth of the paths must say so. One reply could be from a path that never was at the fault.

Shards still send `Hosting.Ending`, so that a pool of 0.4.0 marks rounds rightly during an upgrade. The new pool reads only `Mended`, which those shards send too. No mixed cluster was run.

## Measured

Paired seeds, none of them used for tuning. The drawn runs are the first 35 from 91001 that have 30 vantage points and 30,000 destinations.

| | 40 of `n-healed-black-hole.yaml`, from 200100: before | After | 35 drawn: before | After |
|---|---|---|---|---|
| `false_undone` | 0 | 0 | 0 | 0 |
| `false_unseen` | 8 | 4 | 2 | 4 |
| Repairs seen | 155 of 160 | 157 | 221 of 230 | 223 |
| Undo seen within 20 s | 85 | 85 | 138 | 138 |
| Median time to that, s | 6.75 | 7 | 7.5 | 8 |
| Events reached | 87 | 87 | 151 | 148 |
| `late_closings`; `repair_events` | 1; 1 | 0; 2 | 23; 6 | 23; 5 |
| `false_events`; `wrong_current` | 0; 0 | 0; 1 | 4; 0 | 4; 0 |

At full size, on `bad-day.yaml` with seed 62001, the same repairs were seen, and the link's and the hole's after 4 and 5.5 s against 4.5 and 5. `false_unseen` went from 0 to 1, `false_events` from 5 to 3, and `false_changed` from 45 to 159. One seed cannot tell those from chance. It was not run on real servers.

So these runs show only that the rule costs little. Neither build had a false undo in them, and the gain is in the two stories: `TestAnOutageThatPathsGetRoundByAsManyHopsIsNotCalledMended` and `TestADetourWhoseRouterFallsSilentIsNoRepair`. The second used to demand that the event stay open, which [no trace can justify](bugs/silent-detour-taken-for-repair.md). It now forbids the all-clear, and wants the next failure shown.

The wrong route, on seed 200113, was traced 0.56 s into a router's repair, and served 2 s later. [Earlier builds](bugs/undone-without-a-return.md#on-fresh-seeds) had such too, in 2 runs of 100.

**Tried first.** Every trace of the panel asked the lost hop afresh, even in calm times. That had 6 wrong marks in the same 40 runs, and a story of rationed refusals failed on 1 seed of 30, against none before. It spent a rationed router's replies when no proof was wanted, so now only a trace that a repair waits for does. That story has since passed on 12 seeds, the failed one among them, which is too few to say that this was the cause.

**A wrong first reading.** `eval` exits with 1 on a wrong answer, and a script that kept only the runs that succeeded found no fault in either build.

## What is left

- The two wrong marks that were looked at are second events of one cause. Probably all their lost hops are the first event's too, which needs better grouping.
- Earlier builds had a false undo in up to 4 runs of 100, for the first seconds of a slow reroute or a second event of one cause. 75 runs are too few to say that those are gone, and no seed is known that shows one now.
- The rule is by event. With one for each site, an event could say which of its sites were mended.
- When a round ends still goes by the votes of six kinds of look, in `undo/looks.go` and `undo/home.go`.
