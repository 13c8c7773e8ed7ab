# A sync took the part of a table that had arrived for the whole

**Found by.** An independent model, by reading.

**How it showed.** A sync while a router was sending its first table tracked only a part, and said nothing.

**Cause.** End-of-RIB was not read.

**Fix.** A sync waits for each table's End-of-RIB or a pause, and is refused after 5 s. Some routers send no End-of-RIB.

The same tester saw that FRR 8.4 sends nothing when a neighbour is deconfigured. That looks like a quiet neighbour, so the server cannot know of it, and the manual says so. A recorded stream had nothing either for a `network` that was added later, and only a Peer Down for a graceful restart.

**A regression.** A second model found that after a real FRR's neighbour reset, one prefix that kept changing had every sync refused: any update put off the pause. Now only a prefix that the table has not named before does. The table's size would not do, since withdrawals during its arrival would hide its growth. Prefixes are marked by a hash, in 256 KB at most for each table. A table with no End-of-RIB that gains a prefix every 2 s still waits out the 10 minutes.

**A stall.** By reading, one pause of 2 s ended a table for good, so a lost packet or a paused server left the rest unguarded. Now a new prefix reopens it. A stalled connection also tends to leave half a message, since TCP's segments ignore their bounds, and that counts as more to come. At first it did so after an End-of-RIB too, and a dead connection held up syncs. What is left is a sync during a stall between two messages. Waiting for End-of-RIB there was not built: FRR sent none after a neighbour's reset, and syncs would be refused for minutes.

**Test.** `TestATableIsWholeAtItsEndOrAPause`, `TestATableThatStallsInsideAMessageIsNotWhole`.

**Cost.** No sync by BMP while any router sends its first tables, for 10 minutes at most after it connects.

**Later** an independent model showed, with a mock router, that one neighbour's End-of-RIB ended the wait for a half-received message of another's table: 2 of 202 prefixes were synced.
The session had one flag for all its tables. It now counts those that have not ended (`TestOneTablesEndDoesNotEndAnotherThatStalls`).
