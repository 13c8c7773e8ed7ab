# Paths that were traced back long after an undo made a false event

**Found by.** Two independent models, one testing the core and one the operator's tools.

**How it showed.** A prober, or the whole cluster, was down for over six minutes after an undo. Its paths were then shown as a new event, from the detour to the usual route,
which nothing could undo and which hid the link's next failures.

**Cause.** The planner forgot an undone event's detours after six minutes by the clock, whether or not their paths had been traced back.

**Fix.** A path's earlier route is kept until the path is traced or removed. A new leader asks the shard which paths an event moved last, and takes up those events whatever their age.
For the moves of format 1, which kept no courses, that reads the history.

**Test.** `TestPathsThatAreTracedBackLongAfterAnUndoMakeNoEvent`, `TestAPathOnADetourIsKnownWithItsEarlierRouteUntilItIsTracedBack`.

**Cost.** A new leader reads the course of each path that changed lately, once.

**Attempts that failed.** None. A path that was first discovered on the detour has no earlier route, so its return is still known for six minutes only.
