# An import after an undo made the undone detour current

**Found by.** An independent model testing the core.

**How it showed.** Another tool's traces of a detour, loaded 12 s after the undo, were current on 431 of 600 paths. Loaded before the undo, none was.

**Cause.** An import skipped all that holds a late trace against the rounds that have ended since. It also lifted the doubt on each hop that it lacked, however old it was.

**Fix.** An import is held against ended rounds, open reports and later replies as a trace is, a path's first route too, in records or in a pack.
One that is older than a suspicion passes it on to its own hops. A recent import keeps the route that it replaced, and is marked if it shows an undone detour.

**Test.** `TestAnImportedDetourIsInDoubtWhetherItIsSavedBeforeTheUndoOrAfter`, `TestAnImportedDetourIsInDoubtLongAfterItsRoundHasLeftMemory`,
`TestAPackOfFirstRoutesFromAnUndoneRoundIsInDoubt`, `TestAnImportFromBeforeAReportLiftsNoneOfItsDoubt`, `TestAnImportedDetourOfAnUndoneRoundIsNotTheNextOnesOldRoute`.

**Cost.** Such paths are probed again. The replaced route takes memory for 35 minutes. A stored course has one more kind of leg, within format 2.

**Attempts that failed.** None.
