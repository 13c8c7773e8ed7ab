# Routes stayed current though the prober had no address of their IP version

**Found by.** An independent model that checked a record of clients' calls.

**How it showed.** A prober was restarted with its IPv4 source alone, as the manual advises. After 120 s without one IPv6 packet, 88% of 30,000 IPv6 routes were untrue and current. `status` had no problem.

**Cause.** A path lost its standing only at its own turn, when its probe came back unsent. Nothing spoke for the version as a whole.

**Fix.** Each call already names the prober's addresses. The leader logs a version that has routes and no address as blind, in the record that cut-off versions use, and `status` names it.

**Tests.** `TestRoutesOfAnIPVersionWithoutASourceAreNotWatched`, `TestNoRouteIsCurrentWithoutASourceOfItsIPVersion`.

**Cost.** A field in the log from cluster version 2, and two counts of bitmaps for each call of a prober with one address. A site that never had routes of the other version gets no record and no warning.

**Attempts that failed.** None. Reporting it as cut off would have had the planner trace for an outage that nobody saw.
