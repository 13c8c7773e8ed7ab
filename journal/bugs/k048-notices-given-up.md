# Notices were given up with only a line in the log

**Found by.** An independent model reading the documents.

**How it showed.** After three days a notice left the backlog, and `alerts` and the metrics looked well.

**Cause.** Nothing recorded it.

**Fix.** The state counts them for each receiver, and `alerts`, the page and `receiver_given_up` show the count for a week.
The three days also ran while the cluster was down, so a long outage dropped notices that had hardly been tried. They now start again after a break of 15 minutes.

A receiver that is merely down now keeps what it is owed, up to 256 notices of over three days. One is given up only if its receiver has gone, or took others three days ago and still not this.

**Test.** `TestWhatWasGivenUpIsShown`, `TestTimeInWhichNothingWasSentDoesNotCountAgainstANotice`, `TestANoticeOutlastsItsReceiversLongOutage` and the two that follow it.

**Cost.** `ListAlertsResponse` gains `given_up`, and a stored notice a field. A dead receiver keeps the state larger until it is mended or removed.

**Attempts that failed.** Keeping notices without limit was rejected: the outbox is one value of the catalog, rewritten at each change. The limit of 256 stays, as `notices-given-up`.

**Fixed in part.** `alertmanager-resolves-in-outage`. Alertmanager ends an alert that is not posted again, and only the catalog's leader posted. Now a server with no quorum prolongs those of its alerts
that Alertmanager still holds and nobody has posted for five minutes. It revives none, since its state may be old (`TestAServerWithNoQuorumKeepsOnlyItsNeglectedAlertsFiring`).
With no server running they still end. A longer validity was rejected: a restored cluster gives out event ids again, and an alert left over from before would hide the new one that has its labels.
