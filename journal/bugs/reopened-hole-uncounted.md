# Paths that went back into a hole counted as through

**Found by** an independent model, testing the running cluster.

**How it showed.** A port was shut to avoid a black hole, and opened too soon. `report` gave 218 dark path-minutes for ping's 482.

**Cause.** An outage that began while a later round held the path was dropped for good. Few paths were traced again.

**Fix.** It counts from that round's end, and paths whose fellows have changed are traced. It now gives 448 for 485.

**Test.** `TestHarmHasACourseInTime`.

**Cost, and what failed.** See [paging by outage](../paging-by-outage.md).
