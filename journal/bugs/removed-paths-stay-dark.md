# Removed paths kept an event open, and went on counting as dark

**Found by.** An independent model testing the operator's tools.

**How it showed.** Five minutes after an outage's vantage point or destinations were removed, its alert fired, and `report` had 169 dark path-minutes for a true 13.

**Cause.** A round keeps the paths that it has reported, and neither the pool nor a path's course knew of removals.

**Fix.** A shard's tally says when it tracks none of a round's paths. If none does, the round settles after 35 s, like one that never had any. A trail has its path's removals, and the path counts for nothing from each until it is next traced.

**Test.** `TestAnEventEndsOnceAllItsPathsAreRemoved`, `TestAPathIsNotDarkWhileItIsRemoved` and `TestRemovingMostOfAnOutagesPathsClosesItsAlertOnce`.

**An attempt that failed.** Treating a removal like a later round's hold on the path, and leaving its course alone. Its outage then never ended, so on real servers the alert closed and opened again every 2 s. The script passed, since it judges only the report.

**Cost.** An edit or import at a vantage point has its events' tallies sent again, once a second at most.
