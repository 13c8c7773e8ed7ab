# One closing rule: a repair needs a reply from the lost hops

**Problem.** A round that closed was taken for mended unless a rule doubted it: its host was ending, most of its paths had a home elsewhere, or most traces went round its cut. Each false all-clear needed one more rule, and two were open. An outage that paths got round by as many hops was never traced, since checks found them at a site beyond the hole. A detour whose router fell silent matched the old route.

**Decision.** Turn the burden round. A round is marked `repair_unseen` unless one of its paths comes through a *passage*: the hops that the event's traced paths lost together (`scene/passages.go`, `undo/proof.go`). The pool waits 3 s for that before it sets the mark, while the shards trace.
`endsWithHost`, `sawRepair`, `notePassage`, `noteWitness`, `cost` and the count of bypasses are gone.

Shards still send `Hosting.Ending`, so that a pool of 0.4.0 marks rounds rightly during an upgrade. The new pool reads only `Mended`, which those shards send too. No mixed cluster was run.

## How it came to this

Every vote and trace of the panel was printed with the line that cast it, and each wrong mark was read. Seeds from 200000 are of `bugs/n-healed-black-hole.yaml`, and those from 61079 are drawn.

| Form | What went wrong | Seed |
|---|---|---|
| [The first](one-closing-rule/rule.patch): a path is answered by the first hop of its old route that the event lost | The old route of a path on another's detour is often its home, which has only a hop beyond the fault. And where both links of a router fail in turn, paths go home by that router | 200019; `TestAFaultOnADetourIsNotCalledMendedWhenItsPathsGoHomeByItsFirstHop` |
| All the hops that lessons lost together | A path that took its host's detour unseen, and went dark there, had "lost" its home. Such lessons are passed over | 200019, 200056 |
| A passage needs a quarter of the largest one's lessons | Lessons go by sites and not by paths, so a hole's second link had too few. It is now a sixteenth | 200026 |
| A check that finds a path at its site is a reply from that hop | In a hole the reply may be from a later TTL. Now the hop that answered is weighed | 200009 |
| Proof lasts 16 s | A starved panel had none left when the round closed. It now lasts while paths keep returning | 61135 |
| The panel's traces are for verifying | A prober that was full of samples never began one. While paths return they now rank with samples | 61099 |

Three changes are to *when* a round ends. None was measured alone.

- A check that agrees with a stored route on which no open event has a part is no vote. Paths that had gone home unseen were most of the votes against, on seed 200015.
- Once most paths have been back for 4 s, one that a check finds away is traced.
- A path that passes the mended hops is back, though another fault stops it further on. A loop shows nothing: it can have every hop of a passage.

## Measured

| 40 runs from 200000, on which the causes were found | `d2581d1a` | First form | Passages, before their last two fixes | All, with the grouping and sampling that landed meanwhile |
|---|---|---|---|---|
| `false_undone` | 0 | 1 | 1 | 0 |
| `false_unseen` | 5 | 4 | 3 | 5 |
| `late_closings` | 1 | 3 | 1 | 3 |
| Undo seen within 20 s, of 160 | 86 | 84 | 88 | 96 |
| Repairs seen | 153 | 156 | 151 | 150 |

Eight drawn runs, most of them picked for a wrong mark (61079, 61083, 61087, 61095, 61099, 61111, 61115 and 61127), went from 7 wrong marks to 1 and from 6 late closings to 2, between the first column's build and the last's. Neither had a false undo. These too were read while tuning.

| 30 fresh runs, from 230000 | `false_undone` | `false_unseen` | `late_closings` | Repairs seen, of 120 | Undo seen within 20 s |
|---|---|---|---|---|---|
| `d2581d1a` | 1 | 8 | 1 | 116 | 59 |
| All, with what landed meanwhile | 0 | 2 | 1 | 116 | 71 |

`failover.yaml` with seed 74104, in `eval` at full size, had no false undo and no wrong mark.

At full size, on `bad-day.yaml` with seed 62001, the link's repair was seen after 3.5 s against 7, and the shift's after 23 s, where it had not been by the end. That run lasted 200 s in place of 165. It had two wrong marks and one false undo, against one and none, all for second events of one cause.

## The first form, measured on `0fb47e62`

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

## Loops, and sites that lag

**A loop's passage begins with the hop before it.** A check at the hop beyond a loop had passed for a repair, though a detour leads back there as soon as routers agree. Such a round now needs a trace with both hops, or is marked `repair_unseen`.
`TestALoopWhileRoutersConvergeIsNotCalledMended` passes on six seeds. The loop and its detour are still two events.

**Why undos took 12 s more than routers did.** Counting the votes of `bad-day.yaml` with seed 66002, in `eval` at full size, ruled out the cap and the shares: nearly every look that was due gave a vote.
The link's were 97% back within 5 s, and it closed after 14.5 s. The de-peering's were 96% back after 17 s, and it closed after 26 s.
The pool waits 12 s for an emptied site that one look has found away. That look came while its routers converged, and 40 random looks a second seldom come to one of hundreds of small sites twice.

The panel now asks each such site again, once a second (`undo/laggards.go`). Those looks have no vote, and only a return counts, or one odd path could make its site stuck.
`TestAnUndoDoesNotWaitForSmallSitesThatWereSlowToReturn` fails on four seeds of four without it.

## What is left

- Nearly all the wrong marks that were read are second events of one cause, on a way that paths took only while routers converged. No path comes back there, so no rule on replies can clear them. That takes better grouping.
- An event for the loops of a slow reroute's first seconds still ends while the reroute lasts, though with the mark.
- Twice the scorer credited a black hole on a detour to the link whose detour it was, and so took a true mark for a wrong one (seeds 200021 and 200059).
- If a later change takes *all* of a round's paths elsewhere, the repair changes no reply, and the round stays open. `TestALinkIsSeenMendedThoughALaterChangeKeepsItsPathsAway` asks for just that. To pass it, the round would have to end before its repair, and so would every one whose detour fails.
- A path counts as home only on its very route, so a balancer there keeps a deserted round open (seed 200025).
- When a round ends still goes by the votes of six kinds of look, in `undo/looks.go` and `undo/home.go`.
