# Paths that went dark under 0.3.0 never counted as cut off

**Found by** a tester, a model.

**How it showed.** After the upgrade their routes were dark and their histories had the break, but they were not listed and did not page.

**Cause.** Only paths in `everCut` were looked at. That set began at cluster version 2, and took a path only at the trace that first fell short.

**Fix.** At version 4 each shard's leader goes through its paths once, and [logs the spells](../stored-spells.md#the-upgrade) in the histories of those whose routes are broken.

**Test.** `TestAnUpgradeKeepsEverySpell`, from each earlier version.
