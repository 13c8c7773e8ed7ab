# `salvage` made nothing of a directory with one flipped bit

**Found by.** An independent model testing the operator's tools.

**How it showed.** It wrote no file, and advised running `salvage`.

**Cause.** Any bad block ended the whole run, and Pebble refuses a log that is damaged before its end.

**Fix.** The log is shown to Pebble only up to its first bad record. A shard that needs a bad table is left empty, with a warning.

That left the manifest, and the catalog's blocks, which it shared with the shards' far larger entries. Each manifest is now written twice, and `salvage` reads the copy with more whole records
(`internal/replica/disk/spare.go`). It does not read the options file. Pebble ends a table wherever the catalog's keys begin or end, so no damage to a shard's table reaches the catalog.

Damage to the catalog's own tables was [dealt with later](n-salvage-unexamined.md). A bad manifest in a directory that this release has never opened still gives no backup.

**Test.** `TestALogIsSalvagedAsFarAsItsFirstBadRecord`, `TestABadTableCostsOnlyTheShardThatItHolds`, `TestABadManifestOrOptionsFileCostsNothing`, `TestTheLossOfAShardsWholeTableSparesTheCatalog`.

**Cost.** `salvage` reads each shard twice. Each flush or compaction syncs one more small file, and writes up to three more tables.

**Attempts that failed.** Going on with an empty catalog was rejected: the restored cluster would probe excluded addresses, and its shards would name events that it
lacks. Skipping only the bad block can bring deleted rows back, or leave a checkpoint that does not open. Rebuilding a manifest from the tables was rejected too: an ingested table's place in the order is only in the manifest, so old rows could hide new ones.
An older spare of the catalog would be behind its shards, which have applied its later edits and events by number.
