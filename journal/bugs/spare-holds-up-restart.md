# A server that was never added kept a whole cluster from restarting

**Found by** seed 9168 of the simulation's `restarts`. Two other seeds of 10,000 ended alike, and were not traced.

**How it showed.** Every server was up, and no group had a leader. The members waited for a spare that their `peers` named. The spare answered nobody, since it waited for a further server that had never been told of it.

**Cause.** A disk is held back until unknown peers have shown that they are no other cluster, so that it cannot revive one that was replaced. That was also done to a disk whose server is no member.

**Fix.** Only a member's disk is held back. Any other can neither vote nor lead.

**Test.** `TestAServerThatWasNeverAddedHoldsUpNoRestart`. **Cost.** None known.
