# A disk from when the cluster had shrunk went on alone

**Found by** an independent model testing the fixes to rejoining.

**How it showed.** Three servers shrank to one and grew to three again, with the same `peers` throughout. The first came back on its disk from
when it was alone, while the others were paused. It acknowledged 10 writes, and all were lost. With two of five, such a fork could reach the good disks.

**Cause.** A configured peer was not awaited if the disk had it as removed. But an old disk is as wrong about who has left as about who has joined.
The fork spread because the minority still *called* the peers that it did not wait for. They then knew of its run, which is what `sharesHistory` takes for a common past.

**Fix** (`internal/replica/core/alone.go`).

- Removed peers are awaited too, if `peers` names enough servers for the known voters' majority to be a minority of them: three for a cluster of one, five for one of two or three.
  With fewer, and every member named, the servers that forgot are no minority.
- A removed peer that is not awaited is not called either. The minority then stops when the cluster reaches it.
- `status` names such peers beforehand, and a server that waits says which to take out.
- The warning about too few `peers` no longer counts a member that was once removed, unless all are named.

**Tests.** `TestADiskFromWhenTheClusterHadShrunkWaitsForTheRemoved`, `TestAShrunkClusterSaysWhichPeersToTakeOut`, `TestAPairThatWentAheadDoesNotPassItsHistoryOn`,
`TestPeersThatWereOnceRemovedDoNotCountAsAMajority`. `TestRemovedPeersThatAreTooFewToBeAMajorityAreNotAwaited` holds the cost down.

**Cost.** After shrinking from three to one, or five to three, the removed servers must be taken out of `peers`. Otherwise a restart of a majority waits for them.

**Considered.** Waiting for every removed peer is simpler. But a cluster that had replaced one server would then stay down after a power cut, until its settings were edited.
