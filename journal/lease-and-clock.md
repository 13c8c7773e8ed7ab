# One prober at a time, and one clock

## The problem

The budget is per vantage point, and a prober enforces it alone. So two probers for one vantage point double it, and so
does one that restarts within a second. A lease solves that, but a plain lease makes every restart cost its whole length,
and it has to be long enough to outlast an election. Measurement times have a like problem: they order a path's history,
and wall clocks on probers and servers jump.

## Proving the predecessor dead

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Always wait out the lease | 9 s without probes on every upgrade of every prober. |
| Keep the last lease's token in the data directory, under a file lock | A copied directory has the token and a lock of its own, so a clone would "prove" a living prober dead. A restored one has an old token and proves nothing. |
| Record the process id and look for it | Ids are reused, and mean nothing across containers. |
| **Name the lock itself**: host, boot, device and inode | Chosen. Only one process can hold that lock, so whoever names it has outlived the last who did. Nothing is read from the disk, so no copy can forge it. An inode cannot be reused while its holder lives. |

A restart then costs 1.1 s, and any other successor waits 9.2 s.

The leader times the wait on its own monotonic clock, from the last renewal or from its own election. Timing it on the
cluster clock would have spared the wait after an election, but that clock can step forward, which would cut a lease short.

## Which results are duplicates

The first plan was one "highest batch stored" for each vantage point. That drops the last results of a prober which was
cut off, lost its lease to a twin, and came back: its epoch is lower, so they look old. The record keeps the highest
batch of each epoch instead. Epochs follow the clock rather than count from 1, so that a spool left over from an earlier
cluster cannot share a name with new batches.

## The clock

A server reads its wall clock once, and then only moves forward. A prober keeps an offset to its own monotonic clock,
and moves it no more than each reply forces it to: the leader read its clock some time between request and reply. Taking
only ever the largest offset is simpler, but a prober whose clock runs fast would gain without bound. With the two-sided
bound, a clock 1% fast or slow stays within 20 ms for an hour (`TestProberClockFollowsTheLeadersDespiteDrift`).

**A wrong guess.** We took "never steps back" to be enough for freshness. It is not: when servers restart with wall
clocks that are behind, the clock resumes from the last log entry, and the time spent down vanishes. The seeded cluster
simulation found a vantage point that had been silent for 30 s served as current, in 8 of 100 seeds. Age is now also
measured on each server's monotonic clock (`internal/replica/horizon`).

**A second one.** A server that started with its wall clock ahead dragged the cluster clock with it for good. That is
safe, but every timestamp is then off. A starting server now asks its peers for their wall clocks, and holds its own back
to the median. Taking the earliest instead would let one slow clock hold back all that start after it. The first server
of a cluster to start has nobody to ask, and can still do the damage.

**A third.** On the real cluster we killed all servers for 12 s and restarted them with wall clocks 300 s behind. The
cluster clock resumed 12 s short. The probers' clocks could not step back, so they stood still for 12 s, every result
got the same time, and `bench` counted 401 stale answers. A new leader now takes the time from a lease holder that is over
a second ahead of it. Only a new leader does, and only past that second, or the fastest prober would set the cluster's pace.

## How good the random test is

`TestNoSecondHoldsPacketsOfTwoProbers` plays random launches, elections and delayed or repeated messages. We broke the
lease in four ways, and counted the random histories until it failed, three times each.

| Break | Histories |
|---|---|
| no quiet second for a new holder | 22, 15, 26 |
| a new leader does not wait | 55, 56, 39 |
| two probers without a lock count as one seat | 55, 116, 126 |
| the lease is timed from the reply | 1,940, 4,512, 2,516 |

The suite runs 100, which would miss the last nearly always. It got a test of its own.

## A clock that no single server can move

The guard at start, above, waited 300 ms for its peers. At 120 ms between servers the handshake alone took longer, and one server moved the
cluster ten days ahead for good. A longer wait would have mended that case, but not the first server up. The model was wrong: a server began
with its own wall clock, and looked for reasons to doubt it.

It now begins with none. Lagging is harmless, since the next step mends it and ages are also measured on the monotonic clock. So the clock
follows the logs, and steps only to a time that a majority of wall clocks have reached. Readings ride on the reports that a server needs before it
may take part, so there is no wait to time out, and a slow link only makes a clock look behind.

- **Following wall clocks while running** lets a cluster that booted in 1970 recover by itself. But one bad time source moves all
  servers at once, and the old rule was immune to that. So a jump ahead counted only once it had stood for 10 minutes. That was [taken out again](bugs/n-running-clocks-followed.md).
- **A lone server** cannot tell ten days down from ten days wrong. Refusing to start after a long gap would have punished the right clocks. It takes any
  client's or prober's clock as the second, and its own word after 10 s without one. A new one leads nothing until then: its first entry used to race the first caller, and under load it won.
- **Stepping back, or running slow until the truth catches up,** was rejected. The first breaks the order of history, and within the 1% that leases allow the second takes three years for ten days.
  So a majority that is wrong together still does lasting harm.
