# An outage that reached more vantage points a minute later was not shown there

**Found by.** A script of an independent model testing the alerts, once its first event could be seen.

**How it showed.** A router refused one vantage point's paths, and 45 s later those of the other two. For 90 s and more, their 400 paths stayed
`inferred_unchanged` in the first event, and no other was shown.

**Cause.** For two minutes the pool takes a sighting that has an event's key to need no roll call. But after 40 s the event's site takes no path that it has
found in place. So each left the change to the other.

**Fix.** A broken route, or a crowd of unexplained changes, gets its roll call if the site that covers it is over 35 s old.

**Test.** `TestAnOutageThatReachesMoreVantagePointsLaterIsShownThere`.

**Cost.** A few more roll calls. When the later change is a reroute the first event takes it, but up to 1% of its paths were still left out in the test's
network; that is not mended.

**Attempts that failed.** None.
