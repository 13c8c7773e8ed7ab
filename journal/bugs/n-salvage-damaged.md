# `salvage` made nothing of a directory with one flipped bit

**Found by.** An independent model testing the operator's tools.

**How it showed.** It wrote no file, and advised running `salvage`.

**Cause.** Any bad block ended the whole run, and Pebble refuses a log that is damaged before its end.

**Fix.** The log is shown to Pebble only up to its first bad record. A shard that needs a bad table is left empty, with a warning. **Still open:** damage to the manifest,
or to a block that the catalog needs, gives no backup. The finder's script hits such a block unless it is given `--log`.

**Test.** `TestALogIsSalvagedAsFarAsItsFirstBadRecord`, `TestABadTableCostsOnlyTheShardThatItHolds`.

**Cost.** `salvage` reads each shard twice.

**Attempts that failed.** Going on with an empty catalog was rejected: the restored cluster would probe excluded addresses, and its shards would name events that it
lacks. Skipping only the bad block can bring deleted rows back, or leave a checkpoint that does not open.
