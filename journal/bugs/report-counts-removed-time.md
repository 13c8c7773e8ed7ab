# A report counted as dark the time in which a path was removed

**Found by** two testers, models, apart.

**How it showed.** A dark destination was removed, and added again later in good health. The report had 127 s for an outage of 38 s. The removal also took some seconds off a span that was past.

**Cause.** A spell ended at its last trace if its path was removed or excluded *now*, and otherwise ran to the next good trace.

**Fix.** A spell loses its path's own gaps, by the record of when each was watched. What follows a gap counts only if a trace has found the path cut off since.

**Test.** `TestAReportLeavesOutTheTimeInWhichAPathWasRemoved`.

**Left.** A vantage point keeps 64 such gaps apart. Those that it has had to join are not taken out.
