# One vote ended an event at all its sites

**Found by** an independent model, testing the running cluster. It was the known issue `two-causes-one-event`.

**How it showed.** Two faults that began together shared an event. When the larger was mended, the event closed as `undone` and its alert with it, or stayed open for both. With two black holes it closed within a second, while a sixth of its paths were dark.

**Cause.** Looks named no site. And a path that is back answers at once, while one that is dark is given up seconds later, so the last 30 looks could all be of the mended site.

**Fix.** Looks are counted by site. An emptied site that no path has returned to holds the closing up for 4 s if it cuts paths, and for 12 s once a look has found one away. After eight such looks it is stuck, and no longer votes.
When the rest have been back for 20 s, the event is undone, and its stuck sites open as another in the same edit. If they are the greater part, the event stays theirs. Shards count so from cluster version 2.

**A fault of the first fix.** During those 20 s the stuck site showed the event going on, so up to 11 of 900 returned paths were taken back as `inferred_unchanged`. Nothing is taken back now while an emptied site is being found mended.

**Not built.** Handing the paths over with their first `began_at`. The second event begins at the parting, with the routes from before the first as its old routes.

**Tests.** `TestAFaultThatOutlastsItsNeighbourIsNeverWithoutAnOpenEvent` and `TestALinkThatFailsWithItsNeighbourOutlastsIt`.

**The smaller part first.** Once sites could be [passed to another event](../roots.md), those that are mended while the greater part stays away became one too. It closes in the edit that makes it, or it would page for a fault that is over.
`TestTheSmallerOfTwoLinksThatFailTogetherIsSeenMended` shows it. A part with under a tenth of the paths is not noticed, and nor is one that shares its sites with the rest, as on drawn seed 61111.

**Left.** A site with under about 2% of the paths may get no look. A new pool has no traces of the sites, and parts none until it has. Their paths get an event 15 to 40 s after the closing, as before. [Figures](../undo-and-repair.md).
