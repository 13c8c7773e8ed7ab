# Paths that a repair left dark became current

**Found by.** An independent model, testing the running cluster.

**How it showed.** An outage of 40,000 paths was mended for all but 10. Those were served as current and `reached`, though no probe had passed since before it.

**Cause.** An undo dropped the suspicion of every path that was only inferred.

**Fix.** After an outage's undo, each such path stays `suspected` until its last hop has answered. The planner's chores send that check.

**Test.** `TestAfterAnOutageAPathIsCurrentOnlyOnceItsEndAnswers`.

**Cost.** One probe for each such path, and true routes are not current until then. It begins at cluster version 2. Paths of an undone detour [followed later](unprobed-taken-for-back.md).

**Attempts that failed.** None was built. Keeping the event's own suspicion would have cost a whole trace for each path.
