# "Every path is back" while some were stored as refused

**Found by.** An independent model testing the clients and connectors.

**How it showed.** An undo left 6 of 600 paths refused. They were first traced after it, and `event`, `window_ended` and `maintenance paths` all took them to be back.

**Cause.** A change from the old route that was made after the undo was read as a return and a second move. Since an undone event takes its own late traces, it may be the first move.

**Fix.** Such a change is no return if it is the event's own, unless the old route was traced after the undo. In another event it says nothing if the path is cut off both times.

**Test.** `TestAMoveThatIsTracedOnlyAfterTheUndoIsNoReturn`.

**Cost.** None.

**Attempts that failed.** None.
