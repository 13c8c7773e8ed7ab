# A detour whose router fell silent passed for a repair

**Found by.** An independent model, testing the running cluster.

**How it showed.** A router failed for good, and its paths took a detour of one hop. That hop then stopped answering traceroutes. Some 20 s later the event closed as `undone`.

**Cause.** Checks of the site drew no reply, so the panel had paths traced. A silent hop matches any, so each trace equalled its path's old route and voted for the undo.

**Fix.** A trace that differs from the old route only by silence at the event's own hops gives no vote, if the detour is as long as the old route. Outages are exempt, since getting through is their evidence.

**Test.** `TestADetourWhoseRouterFallsSilentIsNoRepair`, which also wants the true repair seen.

**Cost.** If a mended router no longer answers traceroutes, and nothing else tells its way from the detour, the event stays open until it settles. A panel's trace with a silent hop reads its old route once more.

**What failed.** Without the test of length, `TestAFaultThatHealsOntoASilentHopIsUndone` failed: a longer detour has visibly ended.
