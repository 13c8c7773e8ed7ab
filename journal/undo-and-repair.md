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

## What is left

- The repair of a failure that was never shown. In the cases that were read, its paths were few and imported, and it was dropped while forming. A stale import that later comes true looks the same.
- Third ways and refusals during a slow repair.
- Late rounds. They halved in the drawn runs, and hardly moved in the scaled. In many, another event holds the paths on the same detour. In others a third of the looks stay away at a site that is in use again.
- False undos. Three of the four that were read were black holes on a detour whose paths had gone home. That needs a status of its own.
- Of the 14 stories that failed within 12 seeds, 12 failed within 20 after the first of these fixes, each on at most three seeds of a variant. [One was traced and fixed](bugs/later-event-keeps-first-open.md). The other stories were not played on 20 seeds.
- A route that loops or is refused is never current while its event is open. That errs on the safe side, and no change was tried.
- A path that goes home just after a failure of its detour can be shown as `changed` in that failure, by a probe from after its return. It showed in 8 of 24 plays of a story that was not kept.
