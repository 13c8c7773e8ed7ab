# K62: a server deleted `DIR/staging`, whatever was in it

**Found by** an independent model testing the operator's tools.

**How it showed.** A second cluster kept its data and a backup in `DIR/staging`. Starting a server with `--data DIR` deleted them.

**Cause.** The server writes large tables there before Pebble takes them, and emptied the folder at each start.

**Fix.** Those tables' names begin with `changewatch-staged-`, and only such files are deleted. A directory that has other numbered `.log` or `.sst` files, which
Pebble would take for its own, was already refused.

**Test.** `TestOpeningDeletesOnlyItsOwnStagedTables`.

**Cost.** A table that a crash of 0.1.0 left there stays until someone deletes it.
