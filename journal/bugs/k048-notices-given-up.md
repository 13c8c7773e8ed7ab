# Notices were given up with only a line in the log

**Found by.** An independent model reading the documents.

**How it showed.** After three days a notice left the backlog, and `alerts` and the metrics looked well.

**Cause.** Nothing recorded it.

**Fix.** The state counts them for each receiver, and `alerts`, the page and `receiver_given_up` show the count for a week.
The three days also ran while the cluster was down, so a long outage dropped notices that had hardly been tried. They now start again after a break of 15 minutes.

**Test.** `TestWhatWasGivenUpIsShown`, `TestTimeInWhichNothingWasSentDoesNotCountAgainstANotice`.

**Cost.** `ListAlertsResponse` gains `given_up`.

**Attempts that failed.** Keeping notices without limit was rejected: the outbox is one value of the catalog, rewritten at each change.
So was keeping the newest few hundred for good: one that a webhook always refuses would hold back the rest of its alert, and its backlog would never clear.
Neither was built. The limit stays, as `notices-given-up`.

**Also open.** `alertmanager-resolves-in-outage`. Alertmanager ends an alert that is not posted again, and nobody is left to post it. A longer validity only moves the
limit, and leaves an alert firing that long after its receiver is removed or a backup is restored. It was not changed. The alert fires again when the cluster returns.
