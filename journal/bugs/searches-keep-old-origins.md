# Each search between two syncs kept an old table of origins

**Found by.** An independent model, testing the running cluster.

**How it showed.** With 1.23 million prefixes, memory grew by 43 MiB for each sync, and the server died in the 57th.

**Cause.** Each of 1,024 cached filters pointed to its table, only to compare it. The cache's keys also held each filter's text, of up to 1 MiB.

**Fix.** The pointer is weak, and the keys of this cache and those of effects and reports are hashes.

**Test.** `TestASearchKeepsNoOldTableOfOrigins`.

**Cost.** One hash for each search of a shard.

**Attempts that failed.** None.
