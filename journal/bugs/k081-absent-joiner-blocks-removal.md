# K81: an added server that never came up blocked the removal of a dead one

**Found by** an independent model testing replication.

**How it showed.** After `servers add` of a mistyped address, `servers remove` of a dead server was accepted, but that one stayed a voter. Any restart then stopped the cluster.

**Cause.** A group removed no voter while it had a learner, so as never to have fewer good copies than it should. A dead voter is no good copy.

**Fix.** A leaver that has been silent for 10 s goes at once. A live one still waits for its successor.

**Test.** `TestAServerThatNeverCameUpHoldsBackOnlyLiveLeavers`.

**Cost.** A leaver that was only cut off for that long is not used again, so the group has one copy fewer until the successor is up.
