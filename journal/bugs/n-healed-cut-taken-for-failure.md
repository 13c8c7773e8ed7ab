# The end of a black hole was taken for a failure of the link before it

**Found by** an independent model testing a hole beside a flapping link.

**How it showed.** The hole's returns were given no event, or opened false rounds of the link's, minutes after all was well. Routes stayed `suspected` meanwhile.

**Cause.** A change that only extends a broken route is known by the hop at which that ended. If this was a site, the path seemed to have left it.

**Fix.** Such a change is no relapse of that site, and no event that has spared the new route takes it.

**Test.** `TestTheEndOfAHoleBehindAMendedLinkIsNoFailureOfThat`.

**Cost.** Nothing.

**Attempts that failed.** None.
