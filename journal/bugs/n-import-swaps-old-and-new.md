# An import during an event swapped a path's old and new routes

**Found by.** An independent model testing the core.

**How it showed.** Up to 4 of 600 paths were frozen as `changed` from the detour to the original route, both as measured.

**Cause.** An imported detour was never a round's move. So the probe that found the path back differed from the stored route, and passed for the proof.

**Fix.** An import from the round's time that left its sites is the move, as the prober's own trace would be. A probe that only finds the path back from any import of that time proves nothing.

**Test.** `TestAnImportedDetourIsARoundsNewRouteAndNeverItsOld`, `TestAReturnFromAnImportProvesNoMove`.

**Cost.** None.

**Attempts that failed.** None.
