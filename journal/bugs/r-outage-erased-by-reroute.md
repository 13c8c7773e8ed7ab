# An outage that ended in a reroute had no dark time

**Found by** an independent model, testing the running cluster on FRR routers.

**How it showed.** A link failed silently until BGP noticed. Ping had 243 dark path-minutes, and `report` 0.

**Cause.** A round had one harm, from each path's last trace, for all its length.

**Fix.** Each path has [a course in time](../harm-in-time.md). It now gives 226 for 236, and 388 for 400 on a mock network.

**Test.** `TestHarmHasACourseInTime`.

**Cost.** See that entry.
