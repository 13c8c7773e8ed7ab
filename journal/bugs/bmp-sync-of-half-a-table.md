# A sync took the part of a table that had arrived for the whole

**Found by.** An independent model, by reading.

**How it showed.** A sync while a router was sending its first table tracked only a part, and said nothing.

**Cause.** End-of-RIB was not read.

**Fix.** A sync waits for each table's End-of-RIB or a pause, and is refused after 5 s. A router that stalls for 2 s inside its table is still taken to have ended, since some send no End-of-RIB.

The same tester saw that FRR 8.4 sends nothing when a neighbour is deconfigured. That looks like a quiet neighbour, so the server cannot know of it, and the manual says so. A recorded stream had nothing either for a `network` that was added later, and only a Peer Down for a graceful restart.

**Test.** `TestATableIsWholeAtItsEndOrAPause`.

**Cost.** No sync by BMP while any router sends its first tables, for 10 minutes at most after it connects.
