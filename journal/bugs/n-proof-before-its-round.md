# A changed path's proof was older than its round

**Found by** an independent model checking a record of clients' reads under faults.

**How it showed.** After a failure that converged slowly, up to 70 `changed` paths had a proof from a second before the event's `began_at`.

**Cause.** The failure had made two events, and the earlier was merged into the later. If it had never been shown, the shard voided its early proofs,
but took the round to have begun with the earlier event until the next update. Any result on such a path then brought the old proof back.

**Fix.** An event that was never shown does not move the round's beginning.

**Test.** `TestAVoidedProofDoesNotComeBackAfterTheMerge`.

**Cost.** Nothing.

**Attempts that failed.** None.
