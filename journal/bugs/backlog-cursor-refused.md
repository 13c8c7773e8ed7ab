# A server refused its own cursor

**Found by.** An independent model that tried to break the latest fixes.

**How it showed.** A reader that had missed over 513 events could never catch up: its next cursor was "from another cluster". No release had this.

**Cause.** The new backlog follows a `~`, which already set off the cluster's mark. Its unit test ran below the layer that adds the mark.

**Fix.** The mark is what follows the last `~`, so a token may hold anything.

**Test.** `TestATokenMayHoldTheSignOfItsMark`.

**Cost.** Nothing.

**Attempts that failed.** None.
