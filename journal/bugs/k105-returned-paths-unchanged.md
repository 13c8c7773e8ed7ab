# Verified paths that returned before the rest became unchanged

**Found by.** An independent model testing release 0.1.0 as a network operator would use it.

**How it showed.** A failure was repaired in stages. The closed event reported 150 of the 200 paths that it had moved, and said that it was complete.

**Cause.** The first planner let go of a path that had returned, and rewrote its state.

**Fix.** It went with that planner and with format 2. The ledger never takes `changed` back within a round, and the planner keeps what a probe has shown.

**Test.** `TestVerifiedPathsThatReturnBeforeTheRestStayChanged`, `TestWhatAProbeShowedIsNotTakenBack`.

**Cost.** Nothing.

**Attempts that failed.** None.
