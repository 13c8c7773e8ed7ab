# One cut link made reads take 4.4 s

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** The slowest reads took that long for as long as the cut lasted.

**Cause.** Each read asks its shard's leader, which Raft does not replace when only one follower cannot hear it.

**Fix.** A third server relays the calls. See [Gray failures](../gray-failures.md).

**Test.** `TestCallsGoRoundACutLink`, `TestOneCutLinkStopsNothing`.

**Cost.** Beacons between servers, and protocol 2.

**Attempts that failed.** None is on record.
