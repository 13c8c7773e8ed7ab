# Two restores of one backup gave out the same event ids

**Found by** an independent model testing the operator's tools.

**How it showed.** A lone restored server that nobody called in its first seconds numbered events from the time of the backup, each time that it was restored.

**Cause.** [Ids go on](k075-cursors-across-a-restore.md#event-ids) from the time of the pool's first entry. A lone server's clock goes on from its log until a caller confirms its wall clock.

**Fix.** In a restored cluster the pool waits for that. A server with peers has heard their clocks before it can lead.

**Test.** `TestALoneRestoredServerDoesNotNumberEventsFromTheBackupsTime`.

**Cost.** A lone restored server that nobody calls makes no event for 10 s. Ids still rest on the cluster's clock, so they can repeat if that has not passed the backup's time.

**Attempts that failed.** None. The server's own wall clock was not chosen: one that is ahead would put ids beyond the reach of the next restore.
