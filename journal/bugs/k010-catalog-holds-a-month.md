# The catalog kept 30 days of events in memory

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** Filled to that age it took 2.9 GiB, and a checkpoint held the lock for 21 s, against a lease of 8.

**Cause.** Closed events never left memory.

**Fix.** They move to rows once their counts are final. See [The catalog](../catalog.md).

**Test.** `TestEventsAreFoundAlikeInMemoryAndInRows`, `TestPruningFreesTheRows`.

**Cost.** Old events are read from the disk.

**Attempts that failed.** None is on record.
