# A mended event came again on a sign that was not its own

**Found by** the scorer, as `repair_events`. About a third of the cases that were read were further rounds, which are shown at once and bring back all the sites of the last. One had 16,598 paths.

| Cause | Fix | Test |
|---|---|---|
| A site of another change had joined the round late, and moved again | A site that kept some paths, and was found long after a link had failed, opens no round | `TestASiteThatJoinedALinksFailureLateDoesNotBringItBack` |
| A route broke off during another event's repair, and so lost the link too | A cut on a detour opens a round only at one of the event's own cells | `TestACutOnAnotherEventsDetourIsNoFurtherRoundOfALinkBeyondIt` |
| Stale imports were a site, whose silence after the undo passed for a relapse | The hop must have answered at some time | `TestASiteOfStaleImportsDoesNotBringItsEventBack` |
| Paths had only been at the site by an earlier event's detour, and were taken to be left over | Those paths are not | `TestPathsThatGoHomeFromAFailedDetourAreNotLeftOverFromIt` |

The last two tests check that the pool is told nothing. In stories it turned those sightings down, where in the runs it had not.

**Cost.** A true relapse whose first sign is such a site forms as an event, and is folded into the round once the link itself is sighted.

**What failed.** Excusing every path at a hop of the earlier detour hid a real failure from the paths whose home that hop is. An existing story caught it. So stale imports that cross such a hop can still open a round.
