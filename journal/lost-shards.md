# A shard that loses all its copies

## The problem

An independent model wiped one shard's three holders, of seven servers. It came back empty, every server was ready, and 648 paths had become 548.
[Recovery](recovery.md) asks a group's voters how far its log has come. Three empty voters agree that it has not begun, just as at a founding.

Its neighbour was stuck instead: with two of a shard's three servers dead, `servers remove` was accepted and never ended.

## Noticing it

Only a server outside the shard can know.

| Option | Verdict |
|---|---|
| A mark in the catalog that the shard has begun | Not built. It misses holders that all come back on *old* disks, and a shard's first leader would wait for the catalog |
| Log each shard's position in the catalog | Not built. A steady stream of entries, in the group that every read depends on |
| Have outsiders confirm each commit | Not built. It would be exact, but is another replica in all but name |
| **Every server remembers the latest commit that it has heard of** | Chosen |

Reports already go to all servers twice a second, and voters already refuse a log that lacks the newest known change of members. So it is one more field, and the same rule. A server that lacks the entry stores the position once a second, in one sync for all shards.
Within the promise the rule changes nothing: a log that lacks a committed entry could not have won.

Saying "lost" needs more care than refusing to vote, since an operator acts on it. Reports differ in age, so a healthy voter's last one may end before what another has committed since.
So a shard is lost only if every voter lacks what the *oldest* of their reports requires. The simulation checks at every tick of every workload that no server says so otherwise, but of a shard that needs a server which was removed and is silent.

## Going on

| Option | Verdict |
|---|---|
| Start the shard empty | Simplest, but when two of three are lost it throws away a month of history for the sake of the last second |
| Forget what was committed, and let the voters elect | Terms and indexes would be used twice, so a good disk that came back later would pass for a copy of the new history |
| **Name the best copy as the only voter, far ahead in term and index** | Chosen. An empty copy is no special case |

The acceptance is a change of the roster, so two cannot cross. The chosen server applies its whole log, and moves its checkpoint to the new place. The others are then added as any new server is.

- It holds for one run of that server. Otherwise a second wipe would be excused by the first acceptance, which stays in the roster.
- A server that learns of it raises its term at once, so an old leader that was only cut off steps down before it can serve a read with that catalog.
- The shard waits 10 s. It has forgotten its probers' leases, and a second prober must not get one while the first's runs.
- A copy whose snapshot's rows are ahead of its log is of no use, and the shard starts empty.

The workload `losses` gives each of a shard's servers an empty disk, an old one, or death, and lets the storm rage while the operator accepts. Nothing may go missing before the acceptance, nor after the shard's first leader.

## Limits

A loss of under about 1.5 s of commits may have no witness. The catalog has no outsiders, and no place to log an acceptance, so it is left as it was.
An event that was open keeps only the other shards' paths: on real processes, 360 became 240, and three paths that were discovered anew on the detour were later called `inferred_unchanged`. Only `status` tells of the accepted loss, not each answer.
