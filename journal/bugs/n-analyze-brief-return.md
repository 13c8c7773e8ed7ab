# `analyze` took a flap's final repair for a new event

**Found by** an independent model testing the clients and connectors.

**How it showed.** Paths that were back for one round, and then away again, showed as undone at that round. Their real return was a second event that never ended.

**Cause.** A hop that is lost before it is steady makes no event, so nothing stood for the second absence.

**Fix.** Such an absence belongs to the one before it, both to explain a return and to date the undo.

**Test.** Two cases of `TestAReturnIsNoEventAndHidesNone`.

**Cost.** None.

**Attempts that failed.** None.
