# Notices were given up with only a line in the log

**Found by.** An independent model reading the documents.

**How it showed.** After three days a notice left the backlog, and `alerts` and the metrics looked well.

**Cause.** Nothing recorded it.

**Fix.** The state counts them for each receiver, and `alerts`, the page and `receiver_given_up` show the count for a week.

**Test.** `TestWhatWasGivenUpIsShown`.

**Cost.** `ListAlertsResponse` gains `given_up`.

**Attempts that failed.** Keeping notices without limit was rejected: the outbox is one value of the catalog, rewritten at each change.
