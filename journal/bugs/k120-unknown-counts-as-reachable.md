# A loop or a short black hole paged nobody

**Found by.** An independent model testing release 0.1.0.

**How it showed.** Only traced paths counted as unreachable: 840 of 3,000 in a loop, and 20 of 200 in a black hole of 9 s.

**Cause.** The planner kept no detour for a loop, and dropped or took back the dark ones. The other paths had no new route.

**Fix.** It went with the old planner. Every trace now enters the book, which leaves out loops and silence only where most paths got through, and nothing is taken back at an undo.

**Test.** `TestUntracedPathsOfALoopOrBlackHoleAreServedAsCutOffEvenOnceItIsOver`.

**Cost.** Nothing.

**Attempts that failed.** None.
