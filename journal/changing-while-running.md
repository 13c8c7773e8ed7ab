# Changing a cluster while it runs

## Rolling upgrades

**The problem.** Both upgrades so far needed every server stopped, since a new build's entries would be misread by an old one. CBOR drops unknown fields without a word, so that would not even fail.

| Option | Verdict |
|---|---|
| An entry in each group's log that switches its rules | Not built. Leaders decide and machines only store, so what needs gating is what a leader may *write*. Calls between servers would be left out too |
| A version in the catalog alone | Unsafe. A shard's entry can reach an old build before the catalog's does. As a broken build, no seed in 1,000 caught it, since reports nearly always bring the roster first. A script does |
| An operator's command to finalise | Not built. It keeps the way back open for longer, but a forgotten step leaves a cluster on old rules for good. Holding back the last server does the same |
| **Logged in the roster, carried by every packet, stored before the rest of that packet** | Chosen. It costs a byte a packet |

A server can be put back between its report and the entry. It then refuses, which costs time and no answer. An old build fails in one place, `Flush`, through which all that the core does must pass.

No rule depends on the version yet: this release is version 1. A later one raises `replica.LatestVersion`, and asks `Node.Version` before it logs, stores or asks anything new.
Structs that are encoded `toarray` cannot gain a field at all while builds are mixed. Nothing checks that a change which needs a version gets one.

The workload `upgrades` gives each version longer entries, rolls releases out, and puts servers back at the worst moment, among all the usual faults.
200 seeds had 357 new versions and 87 refusals, and no breach.

## More shards

**The problem.** The number was fixed for life, and hashing 4,000 names gave 160 shards 9 to 42 each. They now get 25 each.

**Where a vantage point is.** The catalog has a table, and chooses as it applies the entry. Otherwise 400 probers that arrive together would all be given the same emptiest shard.
Formats 1 and 2 kept no list of vantage points outside the shards.

| For those | Verdict |
|---|---|
| Fill the table from all shards at the upgrade | Not built. It needs a mode, and every shard up before any write |
| **Ask the one shard that the name hashes to, when it is first written to** | Chosen. If that shard is silent for a second the vantage point goes there, which is uneven and always safe |

**Reads** bring the catalog and the shards up to date at once, so they choose shards by a catalog that may be old. Waiting for it first would add a round trip to every read.
A placed vantage point never moves, so only an unplaced name waits. A read of all shards checks afterwards, and is refused if its server had missed both a growth and a placement in it.
The first draft passed a read to the guessed shard when the catalog could not be confirmed, and would have given that shard's `not_found`.

**A new group** would by the rules of [recovery](recovery.md) wait for all its voters, since none is whole. One server lost at that moment would hold up every read of all shards.
So the roster's entry names each server's present run, which can have forgotten nothing of a shard that is younger than itself. Any other run asks as usual. The simulation catches a build in which none asks.

Reading the code showed three things that counted on every shard being as old as the cluster:

- A read by label waits for the shard to have the catalog's last edit, which a new shard never gets if that is forgotten. Its leader now logs an empty edit of that number.
- A cursor has a mark for each shard. A zero one means a new reader, who is owed no closed event, so an added mark takes the cursor's own time.
- A salvaged catalog may be lost, older or newer than the shards. The salvage ends its log with the table that the shards bear out.

The pool starts again at a growth, as after an election. Planners do not, since a cold start pauses probing: they are only told how many share a router's cap.

**Moving a vantage point was not built.** Its history names hops and destinations by its shard's own numbers, and its part in closed rounds is frozen into that shard's sums. All of that would have to be rewritten.

## An emptied server

The plan was for it to vote and lead once it has the present state, with older history to follow. **That was not built.**

- The planner reads history while it holds the shard, and takes rows that cannot be read for the end of the server. Reading 30 days from a peer there would stall acknowledgements during an event. So a partial copy could vote, but not lead.
- It must still be able to *win*, since it may have the longest log. If the only full copy that is up then needs a snapshot, the choice is to overwrite that history or to stop.
- Old days are not immutable: fates and frozen pages are written later. A backfill would have to add only the keys that are absent, once it has applied as far as its donor.
- The gain is that a second server may be away during the copy. A gentler pace makes the time with two full copies longer.

One thing did change. The catalog's snapshot could queue behind the shards', and a server answers nothing without it. It now has its own turn.

## Runs

[run.sh](changing-while-running/run.sh) has `bench` score three servers with 12 vantage points and 2,000 destinations, on two cores of a busy machine. The change comes as a link fails.
In each of these, no read was refused, no event was false, and every promise's count was 0. None was at full size.

| | Seeds | `reach_s` | `undo_s` | `longest_pause_s` |
|---|---|---|---|---|
| A rolling upgrade to a build with version 2; the planner of facts and switches | 10001 to 10003 | 9.0, 4.1, 2.6 | 5.6, 5.1, 2.7 | 0.9, 0.6, 0.8 |
| From 4 shards to 8 | the same | 6.1, 5.1, 5.1 | 5.1, 1.6, 1.5 | 0.8, 1.2, 0.3 |
| A server with 1.6 GiB of random rows for history is emptied | 1 | 6.4 | 3.6 | 1.0 |

The emptied server answered after 1 s, and was a full copy after 57 s. Thirty days at full size are some 30 times as much.
Runs with no change gave `reach_s` 5.1, 4.3 and 4.6. All three shared the two cores, and paused for 3.6 to 3.8 s, so they are no control for pauses.

The workloads `growth` and `newcomers` passed 150 seeds each. [grow.py](changing-while-running/grow.py) kills, pauses or empties real servers as each of ten shards is added, while writers race for new names.
On three servers, and on six with three copies, it checked 5,500 reads and found no breach.

A recorded run of 19,449 calls, on six servers with three copies, grew from 6 shards to 16 through 16 faults and broke none of the five promises. All its vantage points were in the first six.
Its judge did reject 584 events' figures: it takes completeness as format 2 defined it, before audits. An earlier attempt was set to empty three servers at once, which rightly left a shard lost.
