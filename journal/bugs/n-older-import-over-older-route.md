# An older import became the route of a path to which 0.1.0 had given an older one still

**Found by** an independent model testing the store.

**How it showed.** Under 0.1.0 a path was removed, and then took an import from before its last route. After the upgrade another import from between the two became its route, even after a second removal.

**Cause.** The leader [looked the last route up](n-removed-by-format-1.md) only for a path with neither a route nor a noted removal. Both may be older than the rows.

**Fix.** It looks up whenever the trace could otherwise be taken, and the path has no route or one that its rows outdo. Spooled traces go by the same note.

**Test.** `TestAnOlderRouteThatFormat1TookLetsInNoOtherOldOne`.

**Cost.** While rows of 0.1.0 last, a vantage point's first old import after a start scans them once.

**Attempts that failed.** None.
