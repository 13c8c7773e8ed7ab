# An import, or loading the destinations afresh, closed an open event

**Found by.** An independent model testing release 0.1.0 as a network operator would use it.

**How it showed.** Fresh traces of moved paths were imported, or the list was removed and added again. The event closed as `undone` with the link still down.

**Cause.** The first planner took the stored route for the route before the event, so a probe that met the detour counted as a return.

**Fix.** It went with that planner. A path is back only if the site's own hop answers for it.

**Test.** `TestDetoursThatAreImportedOrDiscoveredNeitherUndoAnEventNorOutliveIt`.

**Cost.** Nothing.

**Attempts that failed.** None.
