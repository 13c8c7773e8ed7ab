# K76: `salvage` of a server that was catching up invented history

**Found by** an independent model testing replication.

**How it showed.** The survivor had received a snapshot, but not yet the log after it. In the restored cluster 79 of 100 new paths had a route that nobody measured.

**Cause.** A snapshot's rows are newer than its checkpoint. Without the entries that numbered their hops and destinations, the new cluster gave those numbers to others.

**Fix.** A snapshot says how far the sender's log went, and the receiver stores that with the rows. No backup is made of a group whose log falls short of it. `salvage` then leaves
that shard [empty and names it](k077-salvage-with-replicas.md), or fails if it is the catalog. A live backup could meet the same state for a moment, and has the same check.

**Test.** `TestASnapshotIsNotSalvagedWithoutTheEntriesThatWroteItsRows`.

**Cost.** Such a shard is not salvaged at all. Snapshots gained a field. A directory that 0.1.0 left in that state has no such note, and cannot be told from a good one.

**What remains, and why.** In such a directory, nothing that replication stored says how far the rows reach. The commit index is no help, as a follower caps it at its own last entry.
Leaving out every shard that 0.1.0 got by snapshot would throw away good history, from what may be its last copy. Loading the shard and looking for rows with unknown numbers
would catch only some cases, and has not been built. The gap needs a crash of 0.1.0 between a snapshot and the entries after it, and then the loss of every other copy.
