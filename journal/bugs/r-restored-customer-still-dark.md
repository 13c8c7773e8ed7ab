# A customer who was restored first stayed dark

**Found by** an independent model, testing the running cluster on FRR routers.

**How it showed.** `report` gave 3.2 minutes and rising, for 0.8.

**Cause.** A round had one harm, from each path's last trace, for all its length.

**Fix.** Each path has [a course in time](../harm-in-time.md). It now gives 0.7. Its alert [ends with its outage](../paging-by-outage.md).

**Test.** `TestHarmHasACourseInTime`, `TestARestoredCustomersAlertClosesWhileItsEventGoesOn`.

**Cost.** See that entry.
