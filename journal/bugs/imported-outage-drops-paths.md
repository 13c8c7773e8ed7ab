# Importing traceroutes of an outage took those paths out of its event

**Found by.** An independent model, testing the running cluster.

**How it showed.** Of 200 dark paths, the 40 whose traceroutes were imported had no state a minute later, and were current.

**Cause.** An import that ends in stars contradicts no hop, and took the place of the whole route. The path then no longer crossed the place.

**Fix.** Such an import is kept in the history as `mixed`, like any part of a route, and the prober's route stays.

**Test.** `TestAnImportThatEndsInStarsDoesNotCutAProbedRouteShort`.

**Cost.** It begins at cluster version 2. A route that was itself imported was at first still replaced, so that imports gave the same result in any order. Setting them aside once the prober had reported at all made the order of two records decide a new path's route, as an independent model showed. Now order is free until a probe has checked the route, or an outage holds the path (`TestAnImportThatEndsInStarsDoesNotCutAnImportedRouteShort`). Both cannot be had: if the stars came first, the older, longer route would have to replace a newer one, against the second promise.

**Attempts that failed.** None.

**A regression of that.** An independent model imported a whole trace of a probed path, and then one of stars. The first made the route an unchecked import, so the second replaced it, and an outage of 30 paths had 22.
A vantage point now remembers the paths whose checked route an import has replaced, in a bitmap of its checkpoint, until they are removed (`TestACheckedRouteOutlastsAWholeImportAndThenOneOfStars`).
Keeping the source of an equal route would have missed a whole trace that differs.
