# A changed path's proof was older than its round

**Found by** an independent model checking a record of clients' reads under faults.

**How it showed.** After a failure that converged slowly, up to 70 `changed` paths had a proof from a second before the event's `began_at`.

**Cause.** The failure had made two events, and the earlier was merged into the later. If it had been shown, it rightly kept its proofs,
but the later kept its own beginning. If it had never been shown, the shard voided its early proofs,
but took the round to have begun with the earlier event until the next update. Any result on such a path then brought the old proof back.

**Fix.** A round begins with the earliest shown event that has joined it, and none joins from before the round before had closed.
An event that was never shown does not move the beginning.

**Test.** `TestAShownEventJoinsNoRoundWhoseLinkStillAnsweredAfterItBegan`, `TestAVoidedProofDoesNotComeBackAfterTheMerge`.

**Cost.** An open event's `began_at` may move back by some seconds.

**Attempts that failed.** None.
