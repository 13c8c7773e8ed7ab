# K56: the first server of a grown cluster founded a second one

**Found by** two independent models, one testing replication and one the operator's tools.

**How it showed.** One server was started with no `peers`, and two were added. The first then came back with an empty disk,
or one from when it was alone. It was ready at once, answered without the cluster's data, and acknowledged writes that
the cluster never got. With all three in `peers` and the others slow, the old disk led alone and then rejoined, and the
replicas stayed different.

**Cause.** It believed its own settings and disk about the members. A sole founder or sole voter had nobody to ask, and the
real members' packets, which kept coming, were dropped because their senders were unknown.

**Fix** (`internal/replica/core/alone.go`).

- Questions and reports carry the sender's roster. A server that is on it learns the members from it, and must hear the caller's answer.
- A server listens for 2 s before it founds a cluster or leads one by itself.
- The catalog's sole voter waits for everyone on its roster, and for configured peers that its disk never heard of.
  A shard's sole voter waits for the catalog, since the shard may have moved.
- A run that leads alone is noted on the disk, and the roster lists those runs when the cluster grows. A server whose last
  such run is not listed has a history of its own, under the cluster's terms and indexes. It stops, and leaves its directory to be salvaged.
- A cluster of one also stops when a cluster without a leader claims it, unless it was restored.
- `status` and the log warn while a member's `peers` name no other server.

The clock had the same mistake (K13). A server that only seemed alone took a caller's word, or its own, for the time, and
then moved the whole cluster's. It now does so only once it leads.

**Tests.** `TestTheFirstServerOfAGrownClusterCatchesUp`, `TestAShardsOnlyVoterAsksWhetherItStillIs`,
`TestAServerThatLedAloneOnAnOldDiskStaysOut`, `TestAServerThatOnlySeemsAloneDoesNotSetTheClock`.

**Cost.** Founding a cluster, and each start of a lone server, takes 2 s more. A lone server that restarts after `servers add`
waits for the added one, or for `--trust-disk`. The server's record, the roster and packets each gained a field.

**What remains.** If a server's `peers` name no other, its disk is empty or from when it was alone, and every member is out of reach for
those 2 s, nothing that it can see differs from a cluster of one. It serves until a member calls, and then stops. If the operator grows that
second history before then, it may not notice. Listing the peers, as the warning says, closes this.

**Considered.** Refusing `servers add` until `peers` is edited would close it too, but breaks the documented way to grow. Waiting for every
configured peer would stall each restart of a server that was left alone by a move to a new machine.
