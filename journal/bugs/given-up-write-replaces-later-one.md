# A write that was given up replaced a later one that was acknowledged

**Found by.** A tester, a model, on three healthy servers.

**How it showed.** A client sent a new table, gave up, and sent the table as it had been. That was acknowledged, and then the abandoned table was in force.
It hit a third of the tries for the networks. With each sync delayed by 100 ms, it hit the watchlist in 30 tries of 30.

**Cause.** A write that found its work done was answered from a read, and so never entered the leader's line. The abandoned write had been proposed, and was not yet committed, so the read did not show it.
The same went for a refusal. `EndWindow` said that there was no such window, and `RevokeToken` no such token, and then the abandoned call made one.

**Fix.** Every call that may write [begins with an entry of its own](../acknowledgements.md#no-write-is-answered-from-a-read).

**Test.** `TestAnAcknowledgedWriteOutlastsThoseThatWereGivenUp` runs seeded stories on eleven tables. Without the fix six fail: the networks, inventory, watchlist, topology, windows and tokens.
