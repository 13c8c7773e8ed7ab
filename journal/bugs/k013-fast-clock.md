# One fast wall clock moved the cluster's clock for good

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A server that started alone, or 120 ms from its peers, moved all timestamps days ahead.

**Cause.** It began with its own wall clock, and looked for reasons to doubt it.

**Fix.** The clock follows the logs, and steps only to a time that a majority have reached: see [the clock](../lease-and-clock.md). A grown cluster's first server needed
[more](k056-first-server-of-a-grown-cluster.md).

**No fix is possible** for a majority that *start* ahead together. Their disks and wall clocks are just what a cluster has that was off for that long,
and such a cluster must take the later time. Probers need no correct date, so they cannot outvote the servers. The shipped unit starts after `time-sync.target`.

**Test.** `TestOneWrongWallClockDoesNotMoveTheClusters`, `TestALoneServersWrongWallClockNeedsACallerToAgree`.

**Cost.** A lone server may wait 10 s for a caller.

**Attempts that failed.** A longer wait for peers would not have helped the first server up. Following running wall clocks made [a new bug](n-running-clocks-followed.md).
