# A forgotten connection to a receiver was used for ever

**Found by.** An independent model testing alerts and access.

**How it showed.** After a proxy went silent on an HTTP/2 connection, a critical outage did not page in 25 minutes, with no new dial.

**Cause.** Go's transport keeps an HTTP/2 connection whose requests time out.

**Fix.** Each attempt dials afresh.

**Test.** `TestNoAttemptDependsOnAnEarlierConnection`.

**Cost.** A handshake for each notice.

**Attempts that failed.** Pings were rejected: they still lose the attempt that finds the connection dead.
