# After `accept-loss`, a list could not remove some of its rows

**Found by.** An independent model that tested the operator's tools.

**How it showed.** Ten rows left the configured list, and went on being probed. Either they had been imports in the old copy, and were since removed and listed. Or the copy was from before the upgrade, and they had since left the list and come back.

**Cause.** A shard marks the paths that no want began, and lists spare those. The first kind kept the copy's mark. The second got one, since the list "as it was before the edits" lacked whatever any of them had added afresh.

**Fix.** Where the roll knows all the marks, they replace the copy's. `CommonBefore` goes by the first edit that names a destination.

**Tests.** `TestAListRemovesARowThatAnOldCopyHadAsAnImport` and `TestAListRemovesARowThatLeftAndCameBackSinceACopyFromBeforeTheUpgrade`.

**Cost.** None on a hot path. The entry that restores lists, which begins with cluster version 2, applies differently.
