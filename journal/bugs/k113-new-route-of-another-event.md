# An event's new route was an earlier event's detour, or a loop of its undo

**Found by.** An independent model testing release 0.1.0.

**How it showed.** About 550 of 1,000 new routes had been measured half a minute before the change. In another case 45 of 200 were a loop of 2 s.

**Cause.** Routes were picked from the history by time alone.

**Fix.** A path's course says whose move each route was, and whether it was undone. [One case](n-new-route-predates-event.md) outlived that.

**Test.** `TestAnEarlierEventsUntracedDetourIsNotTheNextOnesNewRoute`, `TestALoopOfTheUndoDoesNotReplaceTheDetour`.

**Cost.** Part of format 2.

**Attempts that failed.** None.
