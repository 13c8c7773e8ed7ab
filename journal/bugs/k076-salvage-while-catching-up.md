# K76: `salvage` of a server that was catching up invented history

**Found by** an independent model testing replication.

**How it showed.** The survivor had received a snapshot, but not yet the log after it. In the restored cluster 79 of 100 new paths had a route that nobody measured.

**Cause.** A snapshot's rows are newer than its checkpoint. Without the entries that numbered their hops and destinations, the new cluster gave those numbers to others.

**Fix.** A snapshot says how far the sender's log went, and the receiver stores that with the rows. No backup is made of a group whose log falls short of it. `salvage` then leaves
that shard [empty and names it](k077-salvage-with-replicas.md). A live backup could meet the same state for a moment, and has the same check.

**Test.** `TestASnapshotIsNotSalvagedWithoutTheEntriesThatWroteItsRows`.

**Cost.** Such a shard is not salvaged at all. Snapshots gained a field. A directory that 0.1.0 left in that state has no such note, so [its rows are checked](n-salvage-unexamined.md).
