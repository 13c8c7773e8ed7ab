# A report until the zero time was an internal error

**Found by.** An independent model, testing the running cluster.

**How it showed.** `GetSummary` answered 500, "seconds out of range".

**Cause.** The span then began before the year 1, which JSON cannot carry.

**Fix.** A span that begins before 1970 is refused as invalid.

**Test.** `TestAReportUntilTheZeroTimeIsRefused`.

**Cost.** None.

**Attempts that failed.** None.
