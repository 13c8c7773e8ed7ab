# After `accept-loss`, a shard deleted imported routes that its copy had

**Found by.** An independent model that tried to break the fixes of losses. No release had this.

**How it showed.** Common destinations were removed at one vantage point, and later imported there. The shard went on from a copy that had all five routes, and dropped them.

**Cause.** The catalog still knew of the removal, and no import tells it otherwise. Its word overrode the shard's roll.

**Fix.** Such a removal now takes only paths that have no route. One that came after the copy still acts, by the roll or by its edit.

**Test.** `TestALossRemovesNoPathThatWasImportedSinceItsRemoval`.

**Cost.** A path that was removed after the copy stays, if its edit is forgotten and the roll had no room for it.

**Attempts that failed.** None.
