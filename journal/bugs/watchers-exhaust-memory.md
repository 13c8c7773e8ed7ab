# Clients that watched events ran a server out of memory

**Found by.** An independent model, testing the running cluster.

**How it showed.** 100 clients followed `/events?effects=true`, and a link under 250,000 destinations failed. The server passed 4 GiB and died, and again after each restart.

**Cause.** All who missed the cache worked out the same effect side by side, each with a ranking that no limit counted.

**Fix.** One caller at a time works on an effect, and the rest find it kept. [Rankings claim memory](rankings-exhaust-memory.md), which covers watchers with different filters.

**Test.** `TestCallersRankingsWaitForRoomAndTheServersOwnDoNot`, `TestManyWatchersShareOneEffect`.

**Cost.** None measured.

**Attempts that failed.** None.
