# Two rows of one millisecond shared a key

**Found by.** An independent model auditing a running cluster.

**How it showed.** A change's account lacked one path beside 477.

**Cause.** Two rows of one path in one millisecond had the same key.

**Fix.** Both rows are kept and accounted for.

**Test.** `TestTwoRowsOfOneMillisecondAreBothAccountedFor`.

**Cost.** Part of format 2.

**Attempts that failed.** None is on record.
