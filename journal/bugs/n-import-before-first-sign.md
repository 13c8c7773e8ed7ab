# Another tool's trace from an outage's first seconds was current after the undo

**Found by.** An independent model testing the clients.

**How it showed.** 91 of 100 routes of two hops and a gap, traced 2 s before the event was first seen, were current 105 s after its undo.

**Cause.** An undo doubted our own traces from 30 s before its round began, and imports only from the beginning.

**Fix.** One rule for both.

**Test.** `TestAnImportFromJustBeforeARoundsFirstSignIsInDoubtAfterItsUndo`.

**Cost.** Routes that were imported with a time in those 30 s are traced again after an undo.

**Attempts that failed.** None.
