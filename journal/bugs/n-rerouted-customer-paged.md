# A customer that was only rerouted was paged as cut off

**Found by.** An independent model testing the clients and alerts.

**How it showed.** One link refused 1,000 paths and rerouted 2,000. The rule of the rerouted customer fired, and the closing named it as worst hit.

**Cause.** The first refusals were extended to every untraced path, and predictions were counted like traces. Who is hit was ranked by moved paths.

**Fix.** No route is predicted where over a tenth of the most alike traces ended otherwise, unless the path's own check settles it. Of the paths that pass a rule's filters,
predicted breaks count in no larger share than their own traces show. "Worst hit" goes by the unreachable paths, if only some are.

**Test.** `TestAPathGetsNoPredictionWhileItsLikesFareDifferently`, `TestAPredictedBreakCountsOnlyAsFarAsTheSamplesOwnProbesBearItOut`, `TestThoseWhoLostPathsAreWorstHit`.

**Cost.** In an event that cuts off some paths and reroutes others, more paths are `unknown` at first, and the count of unreachable ones may be low until probes come.

**Attempts that failed.** None. Counting probed paths alone was rejected: a black hole answers no check, so [it would page nobody](k120-unknown-counts-as-reachable.md).
