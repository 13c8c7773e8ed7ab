# A failover reported paths that were verified as unchanged

**Found by** an independent model, testing the running cluster.

**How it showed.** 20 of 20 `unchanged` paths became `inferred_changed` under a new leader.

**Cause.** Its inferences were written over the ledger's `unchanged`.

**Fix.** Only a path's own probe takes that back.

**Test.** `TestAnElectionTakesBackNoVerifiedStay`. Left to itself its story verifies no path on 12 seeds of 20, since all were once inferred to have moved. So it probes all 12 spared paths and logs them as unchanged itself. Without the fix it fails on 20 seeds of 20.

**Cost.** None known. [The figures](../claims-and-evidence.md) are in the journal of claims.
