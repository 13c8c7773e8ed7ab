# A survivor of the old cluster captured a restored cluster's empty servers

**Found by** an independent model testing the fix of [K56](k056-first-server-of-a-grown-cluster.md), which caused it.

**How it showed.** Two of three servers lost their disks. A backup was restored on a new machine, and the two started empty with it as their peer.
The third old server still ran. They joined it and served its data, and the restored server waited for good.

**Cause.** An empty server took the first cluster that any caller offered, though its settings named other servers.

**Fix** (`mayJoin` in `internal/replica/core/alone.go`). It takes a cluster from a caller that `peers` does not name only if each server that they do name
is of that cluster, has answered that it is empty too, or has left it. A silent one is passed over only for that cluster's leader, and only if the cluster knows it.
A caller from another cluster is no longer waited for.

**Test.** `TestEmptyServersPreferTheirPeersToASurvivor`.

**Cost.** An empty server whose configured peers are down, and whose cluster has no leader, waits for them.
