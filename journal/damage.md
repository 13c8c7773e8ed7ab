# Damage, wrong directories and upgrades

Three faults had one shape: a server believed its directory, served from it, and changed it.

## A damaged log or manifest

**The problem.** One flipped bit in the write-ahead log of a cleanly stopped lone server left 64 of 100 exclusions, without a word.
Pebble reads its log and its manifest up to the first bad record, because a crash may tear the last one. We had chosen its format
with sync offsets to tell the two apart, and had a test. That test damaged byte 100 of a 200 kB log. Pebble's check looks for a
*later block* that vouches for the bad one, so it is blind in the last 32 kB, to a cut, and to a missing file. A bad manifest was worse:
Pebble went back to an earlier version and deleted the tables that this did not name.

| Option | Verdict |
|---|---|
| A mark of a clean stop, with the last sequence number | Nothing after a crash, which is when disks misbehave. |
| A counter in each synced batch, and its last value in a file beside the database | Misses a lost log or manifest record in the middle, since the last log still has the last value. Needs a trial open. |
| Copy the directory by hard links before each open | Destroys nothing, but finds nothing either, and pins the disk space. |
| **Receipts**: the length and CRC of what each sync covered, for each log and manifest | Chosen, and the only one built. It is checked before Pebble opens anything, and names the file. |

A receipt is written after the sync that it describes, so it can lag but never lead. That costs one `pwrite` for each sync, and one more
sync a second. It is withdrawn, with a sync, before its file is deleted or reused.

**A trap.** Release 0.1.0 opens the database, flushes its logs and deletes them *before* it reads the format and gives up. The receipts
would then show damage where there is none. So they name the `OPTIONS` file of the last open that kept them, and a later one voids them.
Without receipts, as at an upgrade, we can only require a log and a manifest whose records are whole.

**Why it stops and does not heal itself.** Moving the files aside and rejoining is safe for one server. But the recovery rule lets a group
go on once all servers have answered, so if one bad batch of disks hit two of three, the cluster would silently go on from the third,
and three of three would found an empty cluster. An operator can see that; a server cannot.

**Left open.** Damage to the last second of writes before a power loss, and a log that is cut while the receipts are lost too.
With peers both are an old disk, and are healed.

## Another cluster's directory

A directory that was once started without `--peers` is a cluster of one, and needs nobody's answer. It ignored the peers that it was
then given, and told clients "Saved."

Refusing any difference between `--peers` and the roster would break the documented ways to grow and shrink. So the test is for
*strangers*, peers that the disk has never heard of. With any, the disk is held until one listed peer shows the same cluster, or all
strangers show that they are empty. A held server does not answer: an emptied member could take its cluster for the real one, and the
others would count a held disk as an empty one. The same fault without `--peers` leaves no strangers. There the server stops
when another cluster's leader addresses it as a member.

## Format 2

One log, applied by two builds, had already split an event's state, so old and new servers must not share a log. The protocol's version
is in every path, and 0.1.0 already refuses other versions. The danger was the operator who follows the old manual, restarts one server on
the new release, and is left with a directory that only the new release opens. The hold serves here too: the directory keeps format 1
until every member has been heard in the new protocol. The server waits rather than exits, so an upgrade that
goes on regardless through all the servers still ends well.

Each replica migrates from a checkpoint of its own, so the machines must give one state from any of them. The alternative, copying one
replica to the rest, would have cost the whole history's transfer during the outage. The fixture in `internal/server/testdata/format1`
has replicas with and without checkpoints, and the test compares their answers.

## Credentials after a restore

A backup cannot know what was revoked after it. Keeping revocations in a second place only moves the problem to the day when that is lost too.
So a restore starts a new *lineage*, and credentials hold only in their own. The price is that every prober enrols again on a bad day,
and `--keep-credentials` is for the operator who knows that nothing was revoked.

## Changes of servers

Raft replaces a change of members by an empty entry, with no error, while its leader may have an earlier one unapplied. We took "my entry
was applied" for success. We now look at what went into the log, and succeed only when that very entry commits. The same test found a
second way: a leader that was cut off confirmed a change which its own stale roster already showed.
