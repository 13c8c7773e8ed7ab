# A copy of the membership stayed wrong after a long outage

**Found by.** An independent model testing release 0.1.0.

**How it showed.** A follower that was away until 10 minutes after an event closed kept its old states, and was told that its copy was whole.

**Cause.** Updates covered only the ledgers in memory.

**Fix.** If a ledger may have left memory since the cursor, the shard reads the summaries of those days, and sends the accounts that have changed.

**Test.** `TestAFollowerThatWasAwayGetsTheLastStatesOfClosedEvents`.

**Cost.** A follower that was away for over five minutes costs a scan of summaries.

**Attempts that failed.** None.
