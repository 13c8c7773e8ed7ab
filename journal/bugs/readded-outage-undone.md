# Adding an outage's destinations again ended it

**Found by** an independent model, testing the running cluster.

**How it showed.** 30 dark paths were removed, and added 2 s later. Their event was `undone` in 3 runs of 6, and `report` had half the minutes.

**Cause.** They were discovered afresh. A first trace cannot tell a black hole from a host that never answers, so it ended in a gap, which passed for a return.

**Fix.** A path with no route that an open outage reports is traced against its route from before the round.

**Test.** `TestPathsThatAreAddedAgainInTheirBlackHoleAreStillDark`.

**Cost.** A look at the open rounds for each discovery. No attempt failed.
