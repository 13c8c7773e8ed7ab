# Coming back with an old or empty disk

## The problem

Raft is safe only if a server remembers its votes and the entries it acknowledged. A server restored from an image, or
given a new disk, remembers neither, and with an old disk it cannot even tell. Earlier trials of etcd's raft had shown
three results: a panic on the first heartbeat, wrong entries applied without a panic, and an acknowledged write lost
when the server voted. They also left a recipe, run for three servers with the handshake faked, and never for five,
for snapshots or for changes of members.

## What we do

Every start is treated as a loss of memory (`internal/replica/core/recover.go`).

1. The server takes a new **incarnation**. Every packet carries all the incarnations its sender knows. Whoever learns of
   a new one stops counting what the old one acknowledged or voted for.
2. For each group it asks the others for their term and last entry. It needs either enough *whole* servers to overlap
   every quorum (2 of 2, 3 of 4), or all of them, whole or not. The second rule is what lets all restart at once.
3. It votes in no term that those had reached, and for no log that ends before the longest of theirs, the **floor**.
   It is whole once its own log reaches the floor.

An empty disk is no special case. The server learns how the cluster began from any peer, and starts from that, as from a
very old disk. A new server and a replaced one join in the same way.

The price: with one of three servers dead, a second that restarts must wait. Nothing can tell that from "those two
committed an entry, then one died and one was rolled back". `status` names the server waited for, and `--trust-disk` is
the operator's word that the disk is the right one.

## Where we left the recipe

**No elections at a restart.** Raft never lowers what a leader believes a follower has, so the recipe rebuilt every
leader. We take the follower out of the leader's own view of the group and put it back, which resets just that. Done
naively this shrinks the quorum for a moment (4 voters to 3), so a voter that never answers holds the seat meanwhile.
We ran both in the simulation, with 17 groups, killing one server and bringing it back empty:

| | elections, 3 servers | elections, 5 servers | pause at a gentle stop and restart |
|---|---|---|---|
| an election in every group ([patch](replication/election-per-restart.patch)) | 27 | 24 to 28 | up to 1.3 s |
| reset one follower | 10 | 6 | 0.2 to 0.3 s |

Each election also makes a shard rebuild its planner. During a change of voters the trick is not possible, and the leader
does resign.

**Answers describe only what is on disk.** The recipe put unsynced entries in the floor. On paper that can wedge a group
for good: the holder loses power, and nobody can reach the floor. They are not needed, because an acknowledgement sent
after the answer carries the new incarnation.

**Floors are neither stored nor passed on.** Every start asks again, so storing them adds nothing, and a floor that is
passed on outlives the entry that it stood for. A server below its floor keeps asking, and lowers the floor if all
servers now report less. Answers count only if no server restarted between them.

## What the simulation found

The first 300 seeds gave two faults in the design, both from changes of members.

- **Lost data.** A removed server has no floor, as it is in no quorum. Two removed servers that had both lost their disks
  believed in the first configuration again, were a majority of it, and elected a leader with an empty log. In plain Raft
  their logs would have stopped them. Now nobody votes for a log that lacks the newest configuration that they have heard of.
- **A wedge.** We had surveyed the voters of every proposed change, to be safe. A learner held the only copy of the entry
  that would promote it, so the floor was one that only a server unable to stand could reach. Changes of voters now count
  only from the entry that *ends* them; until then the old voters suffice. This is why even one server is added through a
  joint configuration.

One in the next 10,000 seeds was the simulated operator's fault, but a real operator can make it too: three new, empty
servers that were told only of each other founded a second cluster. A joining server must be given a running member.

One in a later 10,000 lost data through `status`. A server on a disk from before it had joined a group reported that group
as living elsewhere, before it had asked anyone. The simulated operator took it to have caught up, and replaced a second disk.

One in a still later 10,000 stalled for good. A server that has dropped a group ignores messages from before it left. It also
ignored the *answers* of empty servers, which know only the first configuration. So if it came back and led that group, no new
or emptied server could be filled. Answers now pass (`TestAServerThatOnceDroppedAGroupCanRefillAnother`).

## Does the simulation have teeth?

We broke each rule in turn and ran up to 400 seeds.

| Rule removed | Caught by |
|---|---|
| the floor | seed 1, and 12 or more of the first 50 |
| resetting the follower | within the first 25 seeds |
| 3 of 4 answers (2 accepted) | seed 3 |
| answers must be from whole servers | within the 400 |
| taking the highest term | seed 32 |
| no vote in a term already reached | **no seed**; a script, `TestAForgottenVoteIsNotCastAgain` |
| incarnations passed on second hand | only as a stall; a script, `TestAForgottenAcknowledgementIsNotCounted`, shows the loss |
| no restart between answers | **nothing**: it rests on argument alone |

The first two of those last three matter only with five servers, where one of them goes unasked.

## Limits

All this assumes that a minority of a group has forgotten at any one time, counting from the loss until the server is whole.
If two of three lose their disks together, the cluster goes on from the third, which may lack the last entries, which
is noticed only if [some server had heard of them](lost-shards.md). One server alone has nobody to ask, and [listens](bugs/k056-first-server-of-a-grown-cluster.md) in case it only seems so.
So do [several that restart together](bugs/n-outgrown-minority.md), since they may be a minority of a cluster that has grown.

## A clean restart with one server down

With one of three dead, restarting a second stopped the cluster until an operator vouched for its disk. That is the very time at which one wants to change a setting.

| Option | Verdict |
|---|---|
| Mark the disk at a clean stop, and believe the mark | Not built. An image is usually taken of a stopped server, so it has the mark too |
| Leave a token with the peers, and believe any peer that still has it | Unsafe. B restarts on A's word and commits with A. Then B gets the image again, and C, which heard none of it, vouches. Run as a broken build, 9 of 200 seeds failed |
| **Name on the disk who may vouch** | Chosen |

The last write of a clean stop holds the run's incarnation, and the servers that were up. If a group of three voters has just one of those, every later run must be answered by that witness:
by this rule with this disk, and by the old rule with any other. The witness says which incarnation it knew before the asker's present one. If that is the sealed one, no run came between.
No message is needed at the stop. It does not apply during a change of voters, to a server that was not whole, or if the restarted server is killed before it has been answered.

The workload `restarts` aims at this, on three servers and on six with three copies. **At first it had no teeth for the main rule.** Believing any sealed disk was not caught in 1,000 seeds, since the witness's own log was
the floor, and had everything. The fault now lets the restarted server commit with the *other* one while the witness is cut off, before it gets its image back.

It also showed an old fault. A leader that restarted at once had the same rank as its successor, which still left it out of the order, and the two split the vote for up to 5.6 s.
