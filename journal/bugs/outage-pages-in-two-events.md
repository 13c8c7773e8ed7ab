# One outage paged in two events

**Found by** an independent model, testing the running cluster.

**How it showed.** A reroute's alert turned critical on some 30 traces of the next outage, which then paged too. A page came 23 s after all was mended. Paths that an undo left in another open outage paged again.

**Cause.** Only inherited outages counted as told, and only while the earlier alert fired.

**Fix.** A path's outage is told if another event that has the path paged during it, or has it at the same break. It stays told unless it outlasts that alert.

**Test.** `TestAnOutageThatTwoEventsSharePagesOnce`, `TestASecondEventOfAnOpenOutagePagesOnlyForAnotherBreak`.

**Cost, and what failed.** See [paging by outage](../paging-by-outage.md).
