# Detours that were discovered or imported during an event were current after its undo

**Found by.** An independent model testing release 0.1.0 as a network operator would use it.

**How it showed.** About 800 of 1,200 paths that were added while a link was down were served on its detour, as current, 10 s after the event had closed.

**Cause.** An undo doubted only the paths that the event had reported and traced.

**Fix.** Since format 2 it doubts every route that was traced while the event went on. The test showed that this still left out a new path whose first route was imported
then, so it now goes for any route measured since the event began.

**Test.** `TestDetoursThatAreImportedOrDiscoveredNeitherUndoAnEventNorOutliveIt`, `TestAnUndoDoubtsADetourThatWasNeverSeenAsAChange`.

**Cost.** Routes that were measured during an incident and imported are not current after its undo until they are traced.

**Attempts that failed.** None. A detour that is imported only after the undo is taken at its word, like any other import.
