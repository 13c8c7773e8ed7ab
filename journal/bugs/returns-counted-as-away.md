# Paths that were back kept their event open

**Found by** the scorer, as `late_closings`.

**Causes.** A path that had gone home from a failed detour was away unless its route was that home exactly, so any other open event on it held the round. And a path that an event had at none of its sites was away until it crossed one, which it never would.

**Fix.** Zones at the sites of other open events do not count against a home. A path at no site is back when it has its old route.

**Tests.** `TestADetoursEventEndsThoughAnotherHasChangedItsPathsHomes` and `TestPathsThatAnEventHasAtNoSiteAreSeenToReturn`. They cost no probes.

**Left.** [Most late rounds](../undo-and-repair.md#what-is-left) have other causes.
