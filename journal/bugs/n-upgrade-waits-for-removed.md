# After the upgrade, the cluster waited for a server that 0.1.0 had removed

**Found by** an independent model testing the operator's tools.

**How it showed.** One of three servers had been replaced, and the other two still named it in `peers`. After the upgrade none was ready, and `status` advised `--trust-disk`.

**Cause.** A peer that is no member is [awaited](n-old-disk-knew-its-peers.md) unless it is known to have left, and 0.1.0 kept no list of those.

**Fix.** A founder that is no longer a member has left. A server that waits only for peers which are not members says to take them out of `peers`.

**Test.** `TestAFounderThatTheFirstReleaseRemovedIsNotAwaited`, `TestAServerThatWaitsForNoMemberSaysToMendItsPeers`.

**Cost.** One that 0.1.0 both added and removed is still awaited while `peers` names it: a disk cannot tell it from one that was about to join.

**Attempts that failed.** None.
