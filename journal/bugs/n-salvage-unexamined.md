# `salvage` needed the catalog, and did not look at what it copied

**Found by** independent models testing replication and the operator's tools.

**How it showed.** One damaged table of the catalog gave no backup, though every route was there. A directory that 0.1.0 left [half caught up](k076-salvage-while-catching-up.md)
gave 79 of 100 new paths a route that nobody measured. A shard that lagged behind edits which the catalog had forgotten lacked them without a word.

**Cause.** Salvage copied rows and entries without knowing what they meant. The records that every shard needs lay in the catalog's tables.

**Fix.** It replays each group first (`internal/server/salvage.go`).

- A shard of 0.1.0 whose history uses numbers that its log never gave out is left empty and named, like one of this release.
- A lost catalog gives way to an empty one that is paused, since the exclusions are gone, and keeps the shards' retention. The shards [settle their rounds](n-salvage-catalog-behind.md).
- The server's and the groups' records have spares in another table.
- The catalog notes the last edit that it forgot, and a shard behind that is named. Those edits were only in the lost servers' shards, so nothing can bring them back.

**Test.** `TestNoOneTableIsNeededForASalvage`, `TestRowsThatFormat1WroteBeyondItsLogAreFoundOut`, `TestASalvageNamesTheShardThatLacksAForgottenEdit`, `TestAnEarlierReleasesDirectoryIsSalvagedWhole`.

**Cost.** `salvage` needs the memory of one shard, and reads it a third time. Routes of a round that was open stay not current for some minutes after the restore.
A directory that this release has never run on has no spares, so damage to those few records still gives no backup.

**Attempts that failed.** None. Giving a lagging shard the common list was rejected: it would undo edits made with `--vp`.
