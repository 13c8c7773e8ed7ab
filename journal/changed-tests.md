# Whether the new planner's tests are as strict as the old

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

Replacing the planner changed or deleted many tests. A model that wrote none of that code read each change, and asked whether what the test had promised users is still checked.
Where it was not, the check was ported to the new planner. The cases from format 1 were also run on the old one, to tell a lost promise from one that never held.

## Checks that were lost

| What | How it was lost | Now |
|---|---|---|
| The shard's rules | 112 of its 209 tests wrote only format 2, which no server does any more. That included every step from format 1 | `TestWhatHeldInFormat2HoldsToday` plays 30 of them in format 3 too. They pass, but for one allowance: the upgrade doubts six routes of an open event |
| `TestLeavingFormat2ChangesNoRound` | Its fixture was never in format 2 | It is, and passes |
| Old and new routes after undone events | The leader works them out now, and the shard's tests did not follow | Five cases are stories in `plan/oldroute_test.go`. They pass |
| No `unchanged` from a gap, a silent hop or a first route | Likewise | In `account/stays_test.go`. They pass |
| No `unchanged` for a path that another event had on a detour | Likewise | There too. **It failed:** the rule asked only where the path is now |
| An open event of format 1 whose paths had gained a hop | Deleted with `plan/cause` | In `bygone_test.go`. **It failed,** and passes on the old planner: the event closed as `unobservable`, and a second took its paths |
| A detour that format 1 saw undone days ago | Deleted with `Displaced` | There too. **It failed,** and passes on the old planner: the way home was a false event |
| `upgrade-detour-as-old-route` | Its row went, for a story in which the event is still open at the upgrade | The first story passes after 100 s, and **failed** after three days: the next event lacked those paths |
| Precision under a false feed | It failed once, at 0.957, and gave way to a check of what routers' words list | That check is sound, but sees no harm that a feed does by steering probes. Both are asked now. Precision is 1 with all six feeds |

At 1878011 the gained hop and the false event are fixed, with the same assertions, and `upgrade-detour-as-old-route` is a known issue again. The wrong `unchanged` still fails there.

Some 70 of the format-2 tests are of rules that the leader now has, such as which routes an undo puts in doubt. `grounds_test.go`, `current_test.go` and the stories cover the kind, but not each case.

## Promises that are narrower

- **The audit** has fewer candidates: hops that several paths left, and not any; often only a part of a moved origin's paths; nothing for a small kin. It also keeps early looks longer.
  [Its page](../internal/plan/README.md#the-audit) says so. The same `completeness` thus claims less than it did, and the two planners' figures cannot be compared. `false_complete` is scored as before.
  At 1878011 the comment on `Audit` in the API, and `changewatch event`, still name the wider set.
- **A failure on a detour that is no longer used** closes as `unobservable`, and two stories accept that. It is the truer answer. `false_undone` does not count it, and the new `false_unobservable` counts a wrong one.
  The two planners' `false_undone` therefore cannot be compared either.
- **Cursors of 0.1.0** are refused, though the changelog of format 2 says that they stay valid.

## Known issues that were removed

| Rows | Verdict |
|---|---|
| `two-causes-one-event`, `partial-return-unseen`, `imported-on-detour`, `discovered-on-detour`, `over-hop-cap` | Their tests are ordinary ones now, unchanged |
| `other-cause-next-round` | Rewritten as a story, which also counts the events |
| `relapse-lacks-paths`, `late-hole-lacks-paths` | All 30 and all 200 worlds pass. But CI plays seeds 0 and 1, and the old planner first failed the second on seed 10. A relapse as rare would take `-seeds 100` to show |
| `false-verified` | **Removed too soon,** after 46 clean runs of only 20 seeds. Drawn seed 3099, the worst before, was not among them, and gave 147 at 8209063. The row is back. Its story shows one such proof; whether seed 3099 has the same cause is not known |

## New tests that were eased

These are of the new planner alone, so no released promise is lost. None stops or cuts off a node.

| Test | Change | Verdict |
|---|---|---|
| `second-cause.txt`, first story | The second cause has 40 traces, and had 16 | With 16 it fails: the untraced paths are not inferred, and the switch stays on. That is akin to `two-causes-one-link` |
| Its second story | A check was added between the early moves and the failure | It fails without. But then the facts are those of `gap_test.go`, which wants the opposite. The first form was wrong |
| Its third story | Narrowed to the traced paths | Since restored |
| `queue_test.go` | 40 s became 45 s in one story, and 50 s with another layout in a second | Eased. They guard against a slower search, and show no target |
| Discovery on real routers | Two probed hops a path became three | Eased in cost. It still wants 99% of routes right |
| `TestTheListingKeepsUpWithRouteAt` | It no longer compares legs | Each path's chance is still compared |
| `explain`'s tests | The mock gives ten votes for one or three, and an event has 2 s for 1 s | They follow the rules for showing and closing. The stories' limits are as they were |

The model's stories, which are older, allow 100 exchanges before all is at rest, and allowed 8. They now catch a loop, but not slowness.

## As strict as before

- **`again_test.go`** no longer wants a forged round verified, and wants that of a real second failure in the same 30 s. The old form passes too, on both seeds.
- **`outage_test.go`** stops probing once a switch is on, since no forming event is logged. Stopping after 20 changes, much as it did, passes too.
- **`chaos/promises.go`** skips sketches when it counts results that were stored twice. A sketch is no prober's result, and its mark is not encoded, so no result can carry it. Nothing in that simulation judges sketches themselves.
- **The scorer** gains `false_unobservable` and `verify_bound_120`, and holds unobservable rounds to `revised_answers`. No rule or threshold changed. What it learns of the model is only printed.
- **The simulator** gains feeds, drawn with a salt of their own. Its truth is untouched.
- **The deleted tests of `belief`, `cause`, `routes` and `pool`** were otherwise of mechanisms that are gone. `model`, `explain` and the stories ask for the same answers.
  Two have no counterpart that we found: the bound on the traces that learning a detour takes, and the echo of an undo that stops half way.
- **The flood of streams** counts only those that are open, and excuses only one that ended as `unavailable` without giving way to another. Its limit is the same.
- **The search for broken builds** has lost its own limit of four minutes. That bounded the harness, and no promise. The builds, the 1,000 seeds and the assertions are the same.
- **Two tests of `bgpsync`** allow one more write, which a sync now makes to take its turn.
- **`break-placed-far-away` and `window-covers-a-guess`** are shown by unit tests, in place of real routers. Both fail for the stated reason. They are narrower than the incidents, so a row should go only once its incident passes too.
