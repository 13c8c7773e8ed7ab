# A router whose only neighbour was shut counted as away

**Found by.** A tester, a model.

**How it showed.** The route's target stayed, and the alert waited a day in place of ten minutes.

**Cause.** A survey took its routers from the tables, and not from the sessions.

**Fix.** It lists the sessions, and the peers that they said went down.

**Test.** `TestOnlyTheTableThatHadARouteShowsThatItHasGone`.

**Cost.** None is known.
