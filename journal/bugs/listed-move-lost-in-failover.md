# A listed path's move was lost in a failover

**Found by** a tester, a model.

**How it showed.** Fourteen listed paths moved, and their shard's leader was killed a few seconds later. Five never had an event or a page. A prober that was away for 40 s did the same.

**Cause.** A listed path's change stood alone from the age of 6 s until it had its fate, at 14 s. A gap in probing renewed its age but not that deadline, so it was dismissed before it was old enough.

**Fix.** It goes by its age alone, from 6 to 30 s, whether or not it has a fate.

**Test.** `TestAListedPathsMoveOutlivesAnElectionOrAGapInProbing`.
