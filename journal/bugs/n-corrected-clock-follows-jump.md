# A server that had started ahead, and was corrected, followed a later jump

**Found by** an independent model testing the operator's tools.

**How it showed.** A server started ten days ahead, was outvoted, and had its clock set right. When it was set ahead again while running, it seconded another wrong clock, and the cluster's leapt for good.

**Cause.** A server [vouches for no more](n-running-clocks-followed.md) than its wall clock at the start implies, and that bound stayed ten days ahead.

**Fix.** A wall clock that is set back lowers the bound, but not below the cluster's clock. So a passing jump back still costs nothing.

**Test.** `TestAClockThatWasCorrectedFollowsNoLaterJump`.

**Cost.** A jump back in the seconds before a server has learnt the cluster's time makes it count as started behind, until it restarts.

**Attempts that failed.** None.
