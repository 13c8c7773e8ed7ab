# An outage that a late prober found was taken for an old undo

**Found by.** An independent model testing the fix for late returns.

**How it showed.** A prober came back 6.5 minutes after an undo, and 39 of its 60 refused paths were in no event.

**Cause.** Stranded paths are now remembered without end, and any route through the old site counted as a return, a broken one too.

**Fix.** Once routers have converged after the undo, a broken route is no return. [An outage beside the undo](n-outage-beside-undo.md) was fixed later.

**Test.** `TestAnOutageThatALateProberFindsIsNoUndo`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
