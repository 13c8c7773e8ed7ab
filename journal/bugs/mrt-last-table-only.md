# A dump lost all tables but its last

**Found by.** An independent model, testing the running server.

**How it showed.** BIRD's dump of both families gave only IPv6.

**Cause.** Every peer index emptied the table.

**Fix.** A dump replaces only those with its collector, its view and one of its families.

**Test.** `TestEveryTableCountsWithItsCommonestOrigins`.

**Cost.** The tables of a file are all in memory until they are merged.
