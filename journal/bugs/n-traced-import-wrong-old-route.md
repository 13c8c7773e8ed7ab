# An imported path that was traced as a link failed got the detour as its old route

**Found by.** An independent model testing the core under load.

**How it showed.** 12 of 12 such paths were frozen as `inferred_changed`, with the detour as their measured old route.

**Cause.** Before the event had a site, triage ruled each change a correction of its import. The ledger stepped over corrections, even once the event had taken them.

**Fix.** When the planner calls a path changed, a correction that left the round's site since just before it began counts as the move.
And a change that looks stale only because the import had other ports waits for its fate like any other, so the history names the event.

**Test.** `TestAChangeThatWasTakenForACorrectionCanStillBeAMove`, `TestAnImportThatIsTracedAsItsLinkFailsIsNoCorrection`.

**Cost.** Such a correction is `pending` for 14 s.

**Attempts that failed.** None.
