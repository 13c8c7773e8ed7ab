# Claims and their evidence

[The scorer](bugs/scorer-missed-wrong-answers.md) was taught to see the planner's commonest wrong answers. These are the fixes to what it says of paths and causes.
They were measured with `eval --draw N`, for every fourth N from 80003 (30 vantage points). A run takes a minute of a core, so they were measured in two batches, and not one by one.

## The figures

A cell has the runs with a wrong answer, and in brackets the cases. The lower rows are shares, which guard against saying nothing.

| 100 runs | Before | First batch | Second batch |
|---|---|---|---|
| false_events | 5 (6) | 2 (2) | 3 (4) |
| repair_events | 48 (81) | 44 (84) | 21 (27) |
| false_undone | 5 (5) | 6 (7) | 6 (6) |
| false_settled | 1 (1) | 2 (2) | 0 (0) |
| late_closings | 33 (49) | 35 (56) | 31 (48) |
| wrong_places | 23 (25) | 10 (10) | 7 (7) |
| false_complete | 1 (1) | 3 (3) | 0 (0) |
| false_verified | 18 (348) | 16 (351) | 2 (166) |
| false_changed | 23 (1668) | 23 (488) | 18 (882) |
| false_unchanged | 0 (0) | 0 (0) | 0 (0) |
| false_stays | 86 (26359) | 86 (21243) | 50 (10973) |
| wrong_current | 1 (1) | 0 (0) | 0 (0) |
| wrong_old_routes | 68 (1569) | 55 (1008) | 36 (618) |
| revised_answers | 0 (0) | 0 (0) | 0 (0) |
| unaccounted_paths | 0 (0) | 0 (0) | 0 (0) |
| detected | 0.975 | 0.983 | 0.981 |
| reached | 0.617 | 0.641 | 0.620 |
| recall_120 | 0.915 | 0.918 | 0.912 |
| verified_120 | 0.540 | 0.544 | 0.531 |
| routes_120 | 0.696 | 0.698 | 0.695 |
| undo in 20 s | 0.622 | 0.642 | 0.625 |
| placed | 0.651 | 0.501 | 0.464 |
| true, not current | 0.221 | 0.221 | 0.225 |

The **first batch** has [old routes](bugs/old-route-not-in-force.md), [sure causes](bugs/sure-of-a-drop.md), [stays](bugs/stay-after-the-repair.md), [newcomers](bugs/newcomers-called-unchanged.md) and [balancers](bugs/way-lost-for-all.md). These seeds were fresh for it.

The **second** has [proofs](bugs/import-or-silence-as-proof.md), more old routes, [unjudged paths](bugs/unjudged-called-unchanged.md), [withdrawals](bugs/withdrawn-prefixes-left-out.md) and [slow undos](bugs/slow-undo-takes-back-reports.md).
It was written from cases on these seeds, mostly the first 40. Its column also has the fixes to undos and repairs that were made meanwhile, which are what lowered `repair_events`, and the first two trials below, which were taken out afterwards.
Proofs, old routes and unjudged paths by themselves gave this.

| 40 runs | First batch | With those three |
|---|---|---|
| false_verified | 5 (67) | 0 (0) |
| false_changed | 5 (24) | 4 (5) |
| false_stays | 32 (9179) | 19 (5836) |
| wrong_old_routes | 21 (230) | 12 (89) |
| reached | 0.645 | 0.649 |
| verified_120 | 0.537 | 0.526 |
| placed | 0.482 | 0.493 |

## The third batch

It has [the sweep](bugs/samples-called-paths-unchanged.md), [old routes](bugs/old-route-not-in-force.md), [balancers](bugs/balancer-as-proof.md), [carried hops](bugs/second-change-missed.md) and [sure causes](bugs/sure-though-a-rival-fits.md).
They were written from seeds from 100003, and measured together on fresh ones from 101003. The sweep alone had lowered `false_stays` from 20 runs of 28 to one.

| 100 runs | Before | After |
|---|---|---|
| false_events | 4 (4) | 4 (4) |
| repair_events | 27 (35) | 17 (21) |
| false_undone | 3 (3) | 2 (3) |
| false_settled | 0 (0) | 0 (0) |
| late_closings | 35 (54) | 29 (39) |
| wrong_places | 10 (10) | 9 (9) |
| false_complete | 1 (1) | 1 (1) |
| false_verified | 2 (5) | 4 (722) |
| false_changed | 18 (456) | 8 (86) |
| false_unchanged | 0 (0) | 0 (0) |
| false_stays | 58 (6086) | 2 (65) |
| wrong_current | 1 (1) | 1 (1) |
| wrong_old_routes | 35 (587) | 23 (643) |
| revised_answers | 0 (0) | 0 (0) |
| unaccounted_paths | 0 (0) | 0 (0) |
| detected | 0.979 | 0.976 |
| reached | 0.599 | 0.597 |
| recall_120 | 0.910 | 0.906 |
| verified_120 | 0.509 | 0.501 |
| routes_120 | 0.686 | 0.678 |
| undo in 20 s | 0.595 | 0.597 |
| placed | 0.530 | 0.496 |
| true, not current | 0.214 | 0.212 |

Two things changed after that. The false stays that were left were all behind a silent hop, and such paths are now `no_answer`. And two of the three rules on sure causes were taken out.

## The fourth batch

These are seeds from 200003. The middle column has [proofs](bugs/trace-without-the-move-as-proof.md), [old routes](bugs/old-route-not-in-force.md#one-rule) and the first three rules on [sure causes](bugs/sure-though-a-rival-fits.md#a-second-pass).
Those hardly change which probes are sent, so each shows in its own rows. The last adds [waiting for samples](bugs/early-samples-reported-a-site.md), and a sweep of every hop that was taken out afterwards.
All were written from cases on these very seeds, so fresh ones will do worse.

| 100 runs | Before | Proofs, old routes, causes | And waiting |
|---|---|---|---|
| false_events | 5 (5) | 5 (5) | 2 (2) |
| false_unseen | not scored | 20 (27) | 24 (31) |
| wrong_places | 11 (14) | 7 (8) | 7 (7) |
| false_verified | 1 (36) | 1 (36) | 1 (36) |
| false_changed | 11 (380) | 11 (366) | 9 (360) |
| false_stays | 2 (26) | 2 (26) | 2 (2) |
| wrong_current | 3 (3) | 3 (3) | 0 (0) |
| wrong_old_routes | 30 (287) | 7 (41) | 6 (39) |
| detected | 0.972 | 0.973 | 0.976 |
| reached | 0.585 | 0.586 | 0.601 |
| verified_120 | 0.488 | 0.487 | 0.494 |
| undo in 20 s | 0.594 | 0.594 | 0.613 |
| placed | 0.438 | 0.424 | 0.442 |
| true, not current | 0.209 | 0.209 | 0.209 |

Three changes came after that. Replaying the middle column's evidence under all six rules on causes gave 5 wrong places, and 0.41 placed, which is under the guard of 0.45.
A route that was first traced after its round began is now always in doubt, which was the case shown in three of those seven runs. `askRecanted` is not in these figures.

## What failed

- **No sure link while a router that nothing has passed fits too, and no sure border unless every move crosses it.** With the rule on new links, wrong places fell from 6 to 3 on the 62 seeds that suggested them. On fresh ones they hardly fell, and the share placed did.
  The commonest case is a dead router that had all of a border's links. Telling it from a lost peering takes a reply from the routers at both ends, which no stored route may reach.
- **Calling every old route predicted,** unless it was traced seconds before the round, is the only rule that is never wrong. It was not built: nearly no route would be measured, and round trips and returns are judged from measured ones.
- **A sure cause must explain 95% of the moves,** and not 75%. Two wrong ones had explained 86% and 90%. Both stayed wrong, and the share placed fell from 0.50 to 0.46. It was taken out after 70 seeds, which had 7 wrong places against 6. The last 30 had none against 4, so it may be worth another trial. Without it, expect the first batch's figures for places.
- **No inference in a small event that stale imports could have made.** On the 50 seeds of `stale.yaml` that suggested it, false events fell from 3 to 1. On 24 fresh ones there were 3 with it and without.
- Two earlier trials are kept as patches: [waiting out a repair's echo](claims-and-evidence/echo-wait.patch), and [more samples before an inference](claims-and-evidence/inference.patch).

## What is left

| Wrong answer | Cause, in the cases that were traced | What it would take |
|---|---|---|
| `wrong_old_routes` | An earlier fault had moved the path, and no incident's traces had come near it | Calling every old route predicted, or finding every event whole |
| `false_stays` | None is known. A path that moved only at a place which is no site would be one | A trace of every path |
| `false_changed` | One trace, or one reply at an emptied site, from a per-packet balancer's other way | Several probes for each proof |
| `false_verified` | Two causes share an event | Splitting it |
| `wrong_places` | A fragment of a larger cause is placed by itself, or two causes give the same traces | Grouping, or routers' own messages |

Fifteen stories that had failed on some seed were played on 20, and the others were not. The two about balancers' ways now pass. Thirteen still fail, most on one to three seeds of a variant.

| Story | What goes wrong |
|---|---|
| `TestACutBehindRationedRefusalsIsOneEventThatEnds` | It is shown, or closed, late |
| `TestPathsThatWereTracedJustBeforeProbingStoppedAreInTheEventThatFollows`, `TestALinkThatFailsAgainSlowlyAfterItsDetourHadFailedIsReportedWhole` | A second event |
| `TestAHoleThatADetourBroughtPathsToEndsWhenItHeals`, `TestHopsThatARationHidFromADiscoveryAreAskedAgain` | A few routes are not right in time |
| `TestPathsOfAProberThatMissedAnUndoAreReportedIfTheyAreStillAway` | A wrong old route |
| `TestALinkIsNotMendedByALaterDetourThroughItsSite`, `TestStaleImportsThatShareADetourAreNoEvent`, `TestStaleImportsThatTheirSiblingsContradictAreNoEvent` | `changed`, though no probe met a change |
| `TestTheFirstPathsOfABlackHoleAreInItsEventHoweverLateThatIsFound` | It lacks paths |
| `TestPathsThatComeBackToAnotherFailureAreReportedInThatOne` | It closes late |
| `TestRoutersThatDisagreeForAMomentAreNoBalancer` | A steady hop is taken for a balancer |
| `TestAnElectionTakesBackNoVerifiedStay` | On 12 seeds no path is verified as unchanged to begin with |
