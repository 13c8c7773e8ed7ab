# Telling a repair from a failure, and when an event is over

**The problem.** Half of the drawn runs showed a repair as a new event (a ghost), and a third had a round open 40 s after its repair. Printing the history of each ghost's first witnesses sorted them at once:

| Witnesses went | Share | What was done |
|---|---|---|
| From a detour into a loop | 2 in 5 | [Wait for the undo](bugs/repair-loops-shown.md) |
| Back to a first route, from a move that no shown event had | 2 in 5 | [Take it for a return](bugs/missed-paths-return-as-event.md), if an undone event can have made the move |
| From a detour to a third way, or into another fault | 1 in 5 | Left |

## Measured

A drawn run takes a minute, so most trials used *scaled* ones: `draw N` for every fourth N from 80003, with 5,000 routers, 16 vantage points, a sixth of the destinations, and events a tenth of the size but at least 150.
The causes were found on some of the same seeds. Each row adds to the one before. Cells give runs, and then cases.

| 58 scaled runs, 402 events | Ghosts | Open 40 s on | False undos | Reached | Undo in 20 s |
|---|---|---|---|---|---|
| Before | 31, 53 | 19, 24 | 3, 3 | 249 | 223 |
| Loops wait, and any undone event explains a return | 13, 14 | 17, 24 | 3, 3 | 248 | 228 |
| Only one that shares an origin or hop does | 15, 21 | 17, 22 | 3, 3 | 249 | 228 |
| Third ways wait too (dropped) | 15, 21 | 15, 23 | 3, 3 | 249 | 225 |
| Site by site, first version | 20, 26 | 14, 22 | 4, 4 | 249 | 228 |

The wait for loops alone took ghosts from 55 to 35 in 60 runs. Of the five that the last row adds, three were read, and two were repairs of small events that had by chance never been shown.

| 100 runs each | Ghosts | Open 40 s on | False undos | Detected | Reached | `verified_120` | Undo in 20 s | True, not current |
|---|---|---|---|---|---|---|---|---|
| Scaled, 690 events: before | 49, 84 | 30, 48 | 3, 3 | 660 | 454 | 0.772 | 411 | 31.8% |
| Loops, missed paths, sites, second trace | 25, 39 | 28, 45 | 2, 3 | 664 | 452 | 0.772 | 408 | 31.9% |
| Imports on a detour, moving breaks | 23, 35 | 27, 47 | 2, 2 | 665 | 451 | 0.775 | 410 | 31.9% |
| Later events, echoes | 24, 38 | 30, 43 | 3, 3 | 670 | 452 | 0.762 | 413 | 31.9% |
| `n-healed-black-hole.yaml`, 400 events: before | 16, 17 | 6, 6 | 2, 2 | 378 | 227 | 0.844 | 232 | 23.4% |
| Loops, missed paths, sites, second trace | 7, 7 | 4, 4 | 4, 4 | 377 | 228 | 0.844 | 235 | 23.1% |
| All | 6, 6 | 4, 4 | 3, 3 | 378 | 223 | 0.751 | 228 | 23.1% |
| Drawn, only 41 runs, 288 events: before | 20, 32 | 15, 26 | 4, 5 | 283 | 193 | 0.530 | 178 | 22.2% |
| All | 7, 9 | 9, 12 | 3, 3 | 282 | 192 | 0.529 | 184 | 22.3% |

The last two scaled rows, and those named All, also hold [other fixes](claims-and-evidence.md) that landed meanwhile, such as stricter proofs. So they do not show these changes alone.

## What failed

- **Waiting out third ways** off the detour of an event that had itself come slowly removed no ghost, and delays real failures by 17 s.
- **Letting any undone event explain a return** removed a third more. But at full size some event has always just been undone, so a link's failure onto stale imports could have gone unseen. A missed page is worse than a ghost of ten paths.
- **Leaving out the homeward paths that a later event has moved,** together with closing on few looks, gave 36 late rounds for 45, and one more false undo. Only the second was kept, and the gain did not show again.

## A second pass

Printing each ghost's first path beside its true routes sorted 26 more. Fourteen were [the ways that a slow repair takes](bugs/slow-repair-shown.md), and seven [paths that no shown event had](bugs/missed-paths-return-as-event.md).
Waiting out third ways had failed above because the event's first path alone said whose they were, and nothing asked whether they had gone home. Counting each panel's looks by the line that gave them showed that [many events got none](bugs/panel-starved.md).

These seeds were not those on which the causes were first found, but the first 50 drawn ones were read before the last row was built. There were too few cores to measure each change alone, so each row holds several.

| Runs, and then cases | Ghosts | Open 40 s on | False undos | Detected | Reached | `recall_120` | `verified_120` | Undo in 20 s |
|---|---|---|---|---|---|---|---|---|
| 50 drawn, from 101003: before | 16, 21 | 16, 27 | 2, 2 | 0.978 | 0.583 | 0.917 | 0.493 | 0.581 |
| Hosts, and the first three causes of starved panels | 8, 11 | 12, 17 | 2, 2 | 0.978 | 0.589 | 0.915 | 0.493 | 0.611 |
| 100 drawn: before | 27, 35 | 35, 54 | 3, 3 | 0.979 | 0.599 | 0.910 | 0.509 | 0.595 |
| Those, the panel's own budget, stragglers and `repair_unseen` | 10, 11 | 36, 53 | 4, 4 | 0.976 | 0.587 | 0.895 | 0.505 | 0.581 |
| 85 of `n-healed-black-hole.yaml`: before | 3, 3 | 3, 3 | 7, 7 | 0.956 | 0.609 | 0.927 | 0.771 | 0.624 |
| The same, without stragglers | 1, 1 | 1, 1 | 0, 0 | 0.953 | 0.603 | 0.924 | 0.769 | 0.629 |

The false undos of the last row went because [those rounds now claim less](bugs/repair-never-seen.md), and not because they close later.
All of the fall in recall is in the first 64 runs, where thirteen occurrences were lost and three won. Of the four runs that were read, two had a link that was never sighted, one a wrong merge, and one events that were given up for want of traces. Whether that is chance was not settled.

A wrong guess: one starved panel was first put down to the pacer, and letting looks pass it changed nothing. A younger event had the whole share.

## A third pass

The ghosts of fresh seeds were mostly slow repairs, and [further rounds on another change's sign](bugs/round-reopened-by-another.md). Reading them also turned up [a missed event](bugs/reroute-through-mended-hole.md).
Again there were too few cores to measure each change alone. Every "after" row includes [the doubt of unprobed paths](bugs/unprobed-taken-for-back.md), and those named All also a change to how rationed refusals are read.

| Runs, and then cases | Ghosts | False undos | Wrongly `repair_unseen` | Open 40 s on | Detected | Reached | Undo in 20 s | True, not current |
|---|---|---|---|---|---|---|---|---|
| 67 drawn, from 200003: before | 10, 13 | 2, 2 | not scored | 25, 38 | 0.971 | 0.569 | 0.582 | 20.7% |
| Third ways, further rounds, waits | 7, 9 | 1, 1 | 15, 18 | 30, 40 | 0.964 | 0.586 | 0.596 | 26.4% |
| The first 25 of those: before | 3, 3 | 1, 1 | not scored | 9, 15 | 0.977 | 0.528 | 0.534 | 21.5% |
| All | 2, 4 | 1, 1 | 4, 4 | 8, 12 | 0.972 | 0.534 | 0.511 | 26.1% |
| 80 of `n-healed-black-hole.yaml`: before | 3, 3 | 1, 1 | not scored | 5, 5 | 0.975 | 0.569 | 0.541 | 23.4% |
| All | 1, 1 | 1, 1 | 23, 24 | 3, 4 | 0.969 | 0.566 | 0.547 | 23.3% |

The causes were found on these same seeds, and differences so small may be chance. Each fix is shown by its story, and not by this table. In 38 runs of `flap.yaml`, ghosts went from 2 to 3.

**One slow link as two events.** In five of nine such runs, the routers at the failure went round it, and 4 to 8 s later those further back left that detour.
[A patch](own-detour.patch) gives an event the sites on its own detour in its first 10 s. It took runs with a duplicate from 10 to 6 of 40, and the share placed from 0.30 to 0.25.
It is not merged: a true failure of the detour would join too, and it has not been put to the stories or to real routers.

## What is left

- The repair of a failure that was never shown, if it comes minutes after any undo. A stale import that later comes true looks the same.
- Third ways during a link's repair, and outages of over 20 s while a peering is taken away.
- Late rounds, which are no fewer. In many, another event holds the paths, or a later fault has joined the round. In others a third of the looks are at stale imports, which never come back.
- False undos, where another change takes paths past a site that was not the fault.
- Paths that are first discovered on a part of a detour that no trace of the event has shown stay current after the undo. Only doubting all that was discovered meanwhile would mend that.
- The stories were never all played on 20 seeds, which takes some 150 minutes of a core. Of those that were, six still fail on a seed or two: two on stale imports, and one each on a balancer, a ration's hops, a proof beside a failed detour, and a doubt after a hole.
- Two of the rationed cuts fail on one seed of 20. In `TestACutBehindRationedRefusalsIsOneEventThatEnds`, a gateway that is out of refusals makes a second event. In `TestAWithdrawalHasAllItsPrefixes`, a true route is not current a minute after the undo.
- A route that loops or is refused is never current while its event is open. That errs on the safe side, and no change was tried.
- A path that goes home just after a failure of its detour can be shown as `changed` in that failure, by a probe from after its return. It showed in 8 of 24 plays of a story that was not kept.
