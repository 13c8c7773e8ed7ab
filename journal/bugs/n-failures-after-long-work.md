# After work of over 30 minutes, failures raised no alert

**Found by.** An independent model testing the clients and connectors.

**How it showed.** A link failed again two minutes after its window, and nobody was told. An outage that a window allowed was never mended, and only `PathsNotBack` fired.
When a long outage healed, its closing said that the routes now counted as normal.

**Cause.** The way back from a settled detour is an open event, so the next failure is its undo, and the window went on excusing it. An event that settled inside its window was never judged again.

**Fix.** A way back that is undone after the window is judged like any event. While `PathsNotBack` fires, the window's settled events are held to the rules on unreachable paths, with the routes that their paths have now.

**Test.** `TestAFailureThatUndoesTheWayBackAfterTheWindowIsTold`, `TestAnAllowedOutageThatSettlesAndOutlastsItsWindowPages`.

**Cost.** The stored state gains a field. The alert for such a relapse speaks of the way back as undone, and closes after the hold.

**Attempts that failed.** None.
