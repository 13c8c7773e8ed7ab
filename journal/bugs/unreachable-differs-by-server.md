# Servers listed different paths as unreachable

**Found by** a tester, a model.

**How it showed.** Twenty dark destinations were removed and added again. One server listed 20, another none, and the first none once it had restarted.

**Cause.** Each server cached spells by a path's time of measurement. A path with no route has the time zero, which matched a missing entry. A removal also left the path in an index that a restart built otherwise.

**Fix.** The cache is gone, since [spells are stored](../stored-spells.md). A removal pauses one until the path's next trace. The indexes follow the stored routes exactly.

**Tests.** `TestImportsRetentionAndReloadsChangeNoSpell`, and the comparison of a live shard with a reloaded one in `reload_test.go`.
