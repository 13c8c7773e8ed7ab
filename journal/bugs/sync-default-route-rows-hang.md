# Rows for the default route held the only slot for syncs

**Found by.** An independent model, testing the running cluster.

**How it showed.** With a million prefixes and 2,016 rows of traffic for `0.0.0.0/0`, the server still worked a minute after the caller had given up.

**Cause.** Each row collected the whole table again, and planning never looked at its context.

**Fix.** Rows are summed by prefix first. Planning ends between its steps once the caller has gone.

**Test.** `TestRowsForTheDefaultRouteAreSummedAndWorkEndsWithItsCaller`.

**Cost.** None.

**Attempts that failed.** None.
