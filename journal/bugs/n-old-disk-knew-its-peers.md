# An old minority went on alone though its peers named every member

**Found by.** An independent model testing the fixes to rejoining.

**How it showed.** A server came back on a disk from just before the cluster grew, while the others were paused. It acknowledged 13 writes, and all were lost. With two of
five the fork could reach the good disks.

**Cause.** A configured peer was awaited only if it was a member or wholly unknown. One that the disk had heard from, but that had not joined yet, was neither.

**Fix.** Every configured peer that is no member is awaited. Removed ones were at first left out, which lost writes too: see [the disk of a shrunk cluster](n-shrunk-disk-returns.md).

**Test.** `TestAnOldDiskWaitsForPeersThatItHadOnlyHeardOf`.

**Cost.** A restart of a majority also waits for a listed server that has run but has not been added.

**Attempts that failed.** None is on record.
