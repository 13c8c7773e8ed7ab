# An event's counts could lack what was acknowledged before the read

**Found by.** An independent model checking a record of calls against release 0.1.0's promises, before format 2 was released.

**How it showed.** `GetEvent` and `ListEvents` answered as of up to 2 s before they were sent, so a count could be lower than a list of paths that had been read first.

**Cause.** They were served from sums that the shards push, to spare the shards. The manual had been given an exception.

**Fix.** Counts are read from the shards until they are final, as in 0.1.0, and the exception is gone. The pushed sums only tell a watch what to read.

**Test.** `TestAReadOfAnEventShowsAllThatCameBeforeIt`.

**Cost.** A read of an open event again costs a read of each shard: in [the earlier measurement](../catalog.md#pushed-against-gathered-counts), a median of 3.6 ms in
place of 1.2 on three servers, and 109 in place of 9 on twelve.

**Attempts that failed.** None is on record.

The seeded simulation had seen stale pushed counts only through those reads, so one of its broken builds went uncaught. It now compares the pushed counts too.
