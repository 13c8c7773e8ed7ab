# A minority that was once the whole cluster took it over

**Found by** an independent model testing the fix of [K56](k056-first-server-of-a-grown-cluster.md).

**How it showed.** A cluster grew from two servers to five. The first two restarted while the rest were paused for 6 s.

- On their disks from when they were two, and with all five in `peers`, they served old data and acknowledged writes.
  When the rest returned, the pair removed them, and they began to erase their groups.
- On empty disks, with only each other in `peers`, they founded a second cluster, and both ran for good.

**Cause.** K56 was taken for a matter of one server. But whenever too few voters are whole, recovery rests on "all of them have answered,
and only a minority forgot", and a majority of an old configuration can be a minority of today's. Also, a server believed any configuration
with a higher index, and erased on that word alone.

**Fix** (`internal/replica/core`).

- Such a recovery now listens for 2 s, and waits for everyone on the roster, every caller with newer members, and every configured peer that the disk never heard of.
  A shard waits for the catalog. A sole voter is no longer a special case (`surveyBeyond`).
- A configuration is not believed if this server has committed something else at its index (`fork.go`).
- A server stops if a stranger shows that its cluster had outgrown it before this run. The evidence is that contradiction, or that the stranger has not heard
  of this run, though every server known here has. The stop is noted on the disk, which is kept for `salvage`.
- A small cluster stops when the leader of a larger one has most of its servers as voters.
- A group is erased only once the roster in the server's own catalog has moved it away.
- `status` warns when a server's `peers` name only a minority of the members.

**Tests.** `TestTwoOldDisksOfFiveCatchUp`, `TestMembersThatTheLogContradictsAreNotBelieved`, `TestNoGroupIsErasedOnHearsay`,
`TestAPairThatLedOnOldDisksStaysOut`, `TestAPairThatFoundsAClusterOfItsOwnIsStopped`.

**Cost.** A restart of a majority takes 2 s more. It also waits for a server that was added and never started, and for one in `peers` that
was never a member, until that answers or `--trust-disk` is given. A server that was removed while it was down keeps its data. The server's record gained a field.

**What remains, and why.** Take servers that have lost their [note of the members](k056-first-server-of-a-grown-cluster.md#a-note-beside-the-directory) too, whose `peers` name only each other, whose disks are empty or from when they were the whole cluster, and which no other member reaches for 2 s.
Their settings, disks and packets are exactly those of a small cluster that is being founded or restarted, which must serve. So no rule can keep them from serving until a member calls.
Then they stop, and what they took is only in their directories. If the operator grows that second history first, or the cluster has shrunk to their size, they may not notice.
`peers` that name a majority close all this, and `status` asks for that beforehand.

**Considered.** Listing in the roster every run that recovered this way, as for lone runs. A leader that lost its disk would forget some, and good servers would then stop.
