# A new follower's copy of an event was empty, and called whole

**Found by.** An independent model that checked a record of clients' calls.

**How it showed.** With over 16,384 destinations a follower's start takes several updates. An event that was open at the first, and closed before the last, came with none of its 20,000 paths.

**Cause.** A new reader is owed nothing from before its first update. But a shard noted that time only when its accounts had their first turn, after the numberings, or after larger shards had filled the update.

**Fix.** The first cursor holds that time for every shard.

**Test.** `TestANewFollowerGetsAnEventThatClosesWhileItFetchesTheNumbering`.

**Cost.** A first cursor is 8 bytes longer for each shard, as later ones already were.

**Attempts that failed.** None.
