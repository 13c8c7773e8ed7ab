# Events were undone though no path had come back

**Found by** the scorer, as `false_undone`, in 3 of 100 drawn runs, and by a model's story of an election. A model logged each vote of the panel with the line that cast it, and with its trace.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Seeds 300023 and 300043: an event closed while most looks found its paths away | Those looks were at a stuck site, which has no vote. By the sites' sizes it was the lesser part, but they count many paths twice | An event is not parted while its stuck sites have had more looks than have found a path back | `TestAStuckSiteIsPartedOnlyIfMostLooksAreAtTheRest` |
| Seed 300043: traces of the detour voted for the undo | Where paths gain hops or lose silent ones, the site is the hop at which they rejoin. Any trace through it was a return | Not if it comes there by hops that the event's paths have joined | `TestADetourThatOnlyAddsHopsIsNotUndoneByALaterEvent` |
| Seed 300067: a router that dropped packets was routed round, and its outage read as mended | Only an earlier event's end could set `repair_unseen` | So do traces that get through by avoiding the first lost hop, if they are most of the returns | `TestAnOutageThatPathsOnlyGetRoundIsNotCalledMended` |
| After an election, a [third way](third-way-taken-for-repair.md) ended the event | Only the old leader knew which of the emptied hops had ever answered | The roll call's list of them is logged with the site, from cluster version 2 | `TestAThirdWayThroughASiteIsNoRepairAfterAnElection` |

The same logs showed the opposite mistake. On seed 300067 a round stayed open for two minutes after its repair, since paths that were traced on their very old routes voted against the undo.
That route counted only if it crossed no site, and a site counted only if the paths had left its hop. Those that had turned away after it had neither. `TestPathsThatAreTracedOnTheirOldRoutesAreBack` shows it.

**Cost.** No probes. A site's record grows by up to seven addresses. Each of the panel's traces, at most 20 a second for an event, reads its path's old route once or twice more. No benchmark was run.

**Left.** If the site lies beyond a hole and the detour has as many hops, checks alone end the outage, and it is not marked.
Of the late closings that were read, most waited for routers that converge slowly, or for another event that truly kept their paths away.

## On fresh seeds

These hold the fixes to [unseen repairs](seen-repair-called-unseen.md), [echoes](echo-settles-cut-paths.md) and [the chores' cap](idle-shards-keep-the-cap.md) too: there were too few cores to measure each alone.
The last changes which probes are sent, so differences of a few runs are chance. Each fix is shown by its story, and not by this table.

| Runs, and cases | 44 drawn, from 310003: before | After | 100 of `n-healed-black-hole.yaml`, from 210000: before | After |
|---|---|---|---|---|
| false_undone | 2 (2) | 1 (1) | 3 (3) | 2 (2) |
| false_verified | 0 (0) | 1 (25) | 0 (0) | 0 (0) |
| false_events | 1 (1) | 1 (1) | 0 (0) | 0 (0) |
| repair_events | 3 (3) | 3 (3) | 4 (4) | 1 (1) |
| wrong_old_routes | 3 (15) | 2 (31) | 0 (0) | 2 (5) |
| wrong_places | 2 (2) | 1 (1) | 3 (3) | 1 (1) |
| false_changed | 4 (6) | 2 (4) | 4 (35) | 4 (35) |
| false_stays | 1 (1) | 0 (0) | 0 (0) | 0 (0) |
| false_unseen | 6 (6) | 8 (11) | 24 (26) | 18 (19) |
| false_complete | 0 (0) | 0 (0) | 1 (1) | 2 (2) |
| false_settled | 0 (0) | 1 (1) | 0 (0) | 0 (0) |
| wrong_current | 0 (0) | 0 (0) | 2 (2) | 0 (0) |
| late_closings | 10 (15) | 11 (16) | 1 (1) | 0 (0) |
| detected | 0.983 | 0.970 | 0.960 | 0.953 |
| reached | 0.673 | 0.667 | 0.552 | 0.575 |
| recall_120 | 0.930 | 0.918 | 0.921 | 0.918 |
| verified_120 | 0.549 | 0.546 | 0.756 | 0.756 |
| routes_120 | 0.715 | 0.709 | 0.857 | 0.858 |
| placed | 0.517 | 0.503 | 0.465 | 0.485 |
| undo in 20 s | 0.680 | 0.683 | 0.547 | 0.562 |
| true, not current | 0.267 | 0.268 | 0.233 | 0.233 |

The false undos that were read afterwards were second events of one cause, and an event for the first seconds of a slow reroute.

Seed 300067 is marked only narrowly, and on three builds in between it was not. A few returns in one shard passed for witnesses of a repair, and we did not find why.
Counting a way round any lost hop as a bypass changed none of them. Asking a shard for more witnesses than bypasses changed no score in 100 runs, and has no story, so neither was kept.
