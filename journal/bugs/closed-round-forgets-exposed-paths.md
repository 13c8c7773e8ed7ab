# A closed round's exposed paths vanished while the fault was back

**Found by** a tester, a model, on real servers: 2 runs of 2.

**How it showed.** `paths --exposed-by` gave 20 paths for an event's first round, and none while its second was open. Those paths' routes had never changed.

**Cause.** Exposure looks for the balancer's fork in some of the moved paths' routes. For a closed round it took their stored routes, as if all were back for good.

**Fix.** `RoutesBefore` reads the old routes that the round froze. The other branch is still that of today, as documented.

**Test.** `TestThePathsOnTheOtherBranchAreExposedAndTheirCustomersAreTold` now moves the paths away again after the round has left memory.
