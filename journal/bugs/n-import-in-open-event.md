# Routes from before a failure that were imported during it were current

**Found by.** An independent model testing the clients.

**How it showed.** 300 paths through a dead link were `inferred_unchanged` and current, the last for 67 s, in an event that had moved every other path there.

**Cause.** A site took its paths once. Any that came later were listed as having stayed, which is right only for one that a probe has found there since.

**Fix.** A path whose route was imported, or traced before the site moved, joins the site when it is stored. It is inferred and probed like the others.
A count of imports tells the planner of them; it used to wait for the tree to be rebuilt.

**Test.** `TestRoutesFromBeforeAFailureThatAreImportedDuringItAreNotCurrent`.

**Cost.** Such a route is current for about a second, or three in a background event. During an import each event looks through its sites once a second.

**Attempts that failed.** None.
