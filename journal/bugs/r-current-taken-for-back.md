# After a partial repair, paths that were still dark counted as back

**Found by** an independent model, testing the running cluster on a mock network.

**How it showed.** A router dropped 40,000 paths, and its repair left one customer's 10 dark. Their own rule's alert closed with "was undone", and a window ended with "every path is back".

**Cause.** An undo makes the stored route of an untraced path current again. Alerts, windows and an event's recovery took `current` for proof of a return, though no probe had passed since before the outage.

**Fix.** A path is back when a trace after the repair shows it, and the catalog's leader asks for those traces (`oncall/summons.go`).
Untraced paths are presumed back only where 32 of the same set and vantage point were traced, and only in the share that those are back. The set is the rule's own, so a small customer is traced whole.
A rule's paths go on being traced through the hold. A window's first count waits up to a minute for its traces, which also keeps `PathsNotBack` from firing for paths that another fault has only put in doubt.

**Test.** `TestACurrentRouteFromBeforeAnOutageShowsNoReturn` and `TestEnoughTracesAfterARepairSpeakForTheRest`.
`TestALaterEventDoesNotUndoARecovery`, `TestALaterRoundHidesNoPathThatAnEarlierLeftBehind` and `TestAWindowCountsThePathsThatAnUndoLeftBehind` had the bug as their expected answer for a path that was never traced.

**What failed.** Asking for a trace of every path, with no presumption, left 39,928 paths "not back" after a whole repair. `checked_at` is no evidence, since a reply from before the break sets it too.
Waiting for the traces inside the alert loop held up every other alert.

**Cost.** One trace at a time at each vantage point, with a rest as long: at least 32 after each undo, and for as long as an alert or window waits. `window_ended` can come 45 s later.

**What is left.** A few dark paths among many thousands, with no rule of their own, are still presumed back until their turn in the watch.
