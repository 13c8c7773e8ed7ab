# A change of half a link's paths made no event if they were traced quickly

**Found by.** An independent model playing ordinary incidents on real servers and probers.

**How it showed.** 90 of a link's 180 paths, all to one origin, went round it. In 7 runs of 36 no event was shown, and their return was then shown as one.

**Cause.** Where some paths stay, a zone with a balancer's shape becomes a site only if moved samples answer alike when asked again. Only the first four that had moved were asked again.
Paths that were traced already count as such samples, but were never asked, so once there were a few of them no roll call could succeed.

**Fix.** A roll call also asks four of the traced paths again, twice each.

**Test.** `TestHalfOfALinksPathsMakeAnEventHoweverSoonTheyAreTraced`. The real case then passed 36 runs of 36.

**Cost.** Up to eight more probes for each cell and shard of such a roll call.

**Attempts that failed.** None.
