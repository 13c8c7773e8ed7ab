# What a restored cluster must not repeat or forget

A backup knows nothing of what came after it. Three faults came of that.

## Exclusions made since the backup

An independent model read that a restored cluster would probe them. We ran it: three servers, three probers, 20 destinations, and 10 of those excluded after the backup.
In the 25 s after the restore, 2,144 of 4,420 probes went to the excluded ones, and `status` named no problem. Now 0 of 4,440 do, and 0 of 4,460 if the probers are killed and restarted too.

| Option | Verdict |
|---|---|
| Restore paused | Safe, but released docs promise probing within 10 s, and the operator still has no list to go by. Not built |
| Each prober goes on obeying its old list | The cluster would show one list and follow 400, and nobody could lift one. Not built |
| Adopt a list whose version is above the backup's | Versions of two restores do not compare, and a salvage without a catalog has none. Not built |
| **Adopt each network unless it was lifted after the prober's list was made** | Chosen |

The catalog dates its list, and keeps for 90 days when each network was lifted. That one rule covers a prober that was away since before the backup, one that comes back after the operator has lifted
what another told, and a lost catalog. The list is on the prober's disk, because a restore with a key makes every prober restart.
A restored cluster already waits out the old leases before it gives any, so running probers have told their lists before a new one may send.

A prober is asked only before its first lease in that cluster, or any prober could stop all probing at any time.
Pauses and budgets were at first not adopted, since [staying paused](bugs/k070-restore-and-running-probers.md) had been reported as a fault. But that pause was hidden and could not be ended. [They now come back too](bugs/restore-probes-paused.md).

**Left.** A prober of an earlier release tells nothing. If every prober that knew is still down, the others probe until one returns.

## Probers stayed with the survivors

With `--replicas`, survivors can be a majority of a shard and not of the catalog. Its leader answered every call, with no lease, and a prober moves on only after an error.
We made the server refuse such a call when it has nothing to acknowledge, rather than change the prober, so that probers of earlier releases move on too.

The report's lead was true as well: a prober that strayed back during an election had the restored cluster's results acknowledged by the survivors.
A leader that is adrift now takes nothing from a prober with a lease later than any that it gave. Survivors that still have the catalog's majority are a working cluster, and must be stopped.

## Event ids

Ids go on from the cluster's time. A clock that was ahead goes on from the backup's time, so each restore of that backup began at the same id.
The server's own wall clock would not do, since the backup's ids may be ahead of it already. Nothing that two such restores share can part them, so they leap by a random 2^24 to 2^24 + 2^30.
Two restores that make 1,000 events each then overlap about twice in a million. Leaping always was rejected: with right clocks, ids are sure to differ and to rise, and 40 bits hold only some thousand leaps.
