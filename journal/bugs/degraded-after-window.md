# Delay that ended within a window paged just after it

**Found by** an independent model, testing the running cluster.

**How it showed.** A link was mended, the window ended 5 s later, and `degraded` followed.

**Cause.** The window had to span the time of judging, and not the minute that was measured.

**Fix.** A minute that began before the window's end is excused.

**Test.** `TestRulesAndWindowsChooseAmongDegradations`, which had expected the page for such a minute.

**Cost.** Delay that outlasts a window pages a minute later.
