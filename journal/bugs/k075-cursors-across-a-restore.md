# K75: cursors and page tokens from before a restore were accepted

**Found by** an independent model testing the operator's tools.

**How it showed.** A follower resumed after a restore, and got 100 of an event's paths under wrong addresses. A listing gave ten paths twice and left out ten.

**Cause.** Tokens hold counters, which the restored cluster uses again for other things. So does a cluster that is founded anew at the same address.

**Fix.** One interceptor (`internal/server/marks.go`) adds the cluster's id to every `cursor` and `next_page_token`, and refuses another's as `invalid_argument`.
It first confirms that it has a quorum, so that a server left over from the old cluster sends the client on instead. Tokens of 0.1.0, which have no id,
hold unless the cluster began from a backup.

**Test.** `TestCursorsAndPageTokensEndAtARestore`.

**Cost.** Tokens are 14 characters longer. A cluster that was restored under 0.1.0 refuses its old cursors once, at the upgrade.
