# A reroute that repaired paths was said to have cut them off

**Found by.** An independent model testing the clients and alerts.

**How it showed.** An undone event left 10 paths refused. A later reroute repaired them, and gave the refusal, traced before it began, as their new route.

**Cause.** An undone detour that was traced up to 30 s before a round was taken for that round's own, whatever later probes showed.

**Fix.** Such a detour is never a measured new route. It is the old route if it was broken, or if a check has since found a third one.
A trace that bears that check out is the new route, though triage called it a return.

**Test.** `TestARouteThatAnUndoneEventLeftBehindIsTheNextOnesOldRoute`, `TestAnUndoneDetourThatWasTracedBeforeARoundIsNotItsNewRoute`.

**Cost.** Nothing.

**Attempts that failed.** None.
