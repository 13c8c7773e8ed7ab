# Shards without vantage points kept their part of the cap

**Found by** an independent model, on real servers: 6,800 of 16,000 routes were not current three minutes after an undo.

**Cause.** [The checks after an undo](unprobed-taken-for-back.md) all ask one router. Each of the 16 shards got an even part of what chores may send there, so three vantage points had 35 probes a second.

**Fix.** A shard's part goes mostly by its share of the budget. The three now have about 150, and all shards together no more than before.

**Test.** `TestShardsWithoutVantagePointsLeaveTheirPartOfTheCapToTheChecksAfterAnUndo`. It was not run again on real servers.

**Left.** Nothing changes where every shard has vantage points, so a core link's paths still take hours at full size.

## What failed

In drawn runs, 26% of the routes read are true and not current, against a guard of 20%. In six runs, 7 points of that awaited only the check after an undo, 4 had only a reply against them, and 2 had both.
Those checks queue behind traces, so they were given a lane of their own, with the other doubts that one probe lifts.

| 20 drawn runs, from 300003 | Before | Within the share of routine work | A quarter of the budget beside it |
|---|---|---|---|
| True, not current | 0.259 | 0.252 | 0.251 |
| Detected | 0.979 | 0.958 | 0.979 |
| Reached | 0.606 | 0.570 | 0.585 |
| `verified_120` | 0.498 | 0.500 | 0.488 |

Neither was kept. The guess was that the watch had budget to spare, but in the run that was read it was already at its floor. At 36 probes a second, those checks come out of other events' searches.
