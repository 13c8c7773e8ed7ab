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

## A note beside the directory

With every member out of reach for those 2 s, the server still founded a second cluster, or led alone on its old disk. All that it knew of the members was in the directory that it had lost.

**Fix** (`note.go`, in `internal/replica` and its `core`). While a server's `peers` lack a member, it keeps the members in `DATA.members/members.json`.
If its directory is empty or older than that note, it waits for those members as it would for callers. The note only adds to whom it asks, so a stale one costs time and nothing else.
That covers a directory that was deleted, moved aside after damage, put back from a copy, or on a volume of its own.

**Tests.** `TestTheFirstServerWaitsForTheRestThoughItsDirectoryHasForgottenThem`, `TestAFormerMemberFoundsAClusterOnceItsNoteIsDeleted`.

**Cost.** One file outside the data directory, and a second state directory in the systemd unit. A server that cannot write it, as in the container image, warns and goes on.
To found a new cluster in a former member's place while the other members are down, the note must be deleted. The server says so.

## What remains, and why it must

The whole machine is rolled back, or lost [while it may still found a cluster](../founding.md), note and all; its `peers` name only itself, or a minority that met the same fate; and no member reaches it for 2 s.

Compare two runs of a server `a`, started with no `peers` on a machine that holds nothing. In the first it is new. In the second it was one of three, and the other two are cut off.
Its settings and files are the same, no server's packet comes in either, and a client that knows only `a` sends the same write in both.
So it does the same in both. In the first it must acknowledge after some finite time, and the cut can last longer. The same holds for a minority, and for a machine that was rolled back to when it was the whole cluster.

A fix must therefore make one of the inputs differ.

| Input | How | Why not |
|---|---|---|
| Settings, at founding | A flag or command that founds, and is then taken away | Every documented first start would stop working. A flag left in the settings fails as before |
| Settings, at growth | `servers add` refuses until every member's `peers` name a majority | The documented way to grow would be refused, and a lone server must restart first. The settings of a rolled-back machine are old too |
| Files | Somewhere that outlives the machine | There is none. The key is the same before and after growth, and a cluster on loopback has no key |
| Callers | They state the cluster that they last saw | A command or `curl` keeps no state. A prober that does cannot tell this from a cluster that was founded anew on purpose, which it must obey |
| Time | A longer wait | Any wait is shorter than some cut |

So the operator must make the settings differ, by listing the members in `peers`. `status` and the log ask for that from the moment the cluster grows. Its row in `knownissues` shows what happens otherwise.
