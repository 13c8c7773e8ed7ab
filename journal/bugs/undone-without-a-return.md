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
