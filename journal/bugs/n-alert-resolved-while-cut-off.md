# A customer's alert was resolved while all its paths were cut off

**Found by.** An independent model testing the clients and connectors.

**How it showed.** A repair brought back 960 of 1,000 paths. The event closed as undone, and with it the critical alert for the other 40.

**Cause.** An alert closed on its event's status alone.

**Fix.** Before an alert closes, each of its rules on unreachable paths is measured again with the routes that its paths have now. A path that nothing has shown to have moved stays where the event put it. While a rule matches, the alert fires on and says how many are left.
"All back" also took a path for back if its first trace came after the undo, in another event. If that trace shows the same detour, the path is now not confirmed either way.

**Test.** `TestAnAlertStaysWhileItsPathsAreCutOff`, `TestAPathFirstTracedOnItsDetourAfterTheUndoIsNotBack`.

**Cost.** Such an alert outlasts the settling of its event, and reads a sample of its paths every 10 s. A few paths of a very large event can escape that sample, as they can when the alert opens.

**Attempts that failed.** None.
