# After a hijack's neighbour was shut, its next victim was not told of

**Found by.** A tester, a model.

**How it showed.** The same stranger took a second customer's prefix by another neighbour, and no notice came.

**Cause.** While a route was unseen, the customers were renewed only if the count of prefixes grew.

**Fix.** News is a kept route that no notice has listed. [Each victim, and each rule](../foreign-routes.md#each-victim-and-each-rule) has the design.

**Test.** `TestEachVictimIsToldAndClearedInRandomStories`.

**Cost.** None is known.
