# A route was current with a hop that its trace had only carried

**Found by** an earlier tester.

**How it showed.** A path changed in two places and kept its length. The remap measured one, and the route became current with the old hop at the other.

**Cause.** The second look at a changed route left out the carried hops, unless an event reported the path.

**Fix.** From cluster version 2 it questions them too. The chores then check or trace them, which finds the second change. A remap by itself is as cheap, and as blind, as before.

**Test.** `TestAChangedRouteIsNotCurrentUntilItsCarriedHopsAreHeard`. `TestASecondChangeOfTheSameLengthIsFoundBeforeTheRouteIsCurrent` plays it with the planner and prober, and wants the route current within 10 s of the first change being stored, and true by then. They replace the prober's test, which asked one remap to see both changes.

**Cost.** About one more trace for each change that no event reports.
