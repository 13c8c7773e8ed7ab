# An import during a new peering stopped a shard's probing for 78 s

**Found by** a tester, a model, at full size. Single old traces were imported twice a second, and 50 vantage points got no orders from 124 to 202 s. With 16 vantage points and a bulk import the wait was 17 to 19 s.

**Cause.** A latecomer is a path that is found to cross a site after the site was gathered. `Holding.place` read each one's route once for each of the event's sites, of which a new peering has hundreds, and one decision did it all.
A large import brings a hundred thousand latecomers. So did any import while a wide site waited to be gathered, since `findImported` took all of that site's paths for imported.

**Fix.** Each route is read once, and its hops lead to the sites. Finding and placing go on only while the decision has time, and the accounts take turns. A latecomer that has not been placed waits for a probe, so its route is not current.
A site that is yet to be gathered has no latecomers. [Work in a planner's turn](../work-in-a-turn.md) has the design, and the other work that was sliced with it.

**Tests.** They count work, and not time. Before the fix one decision took 3.7 million units in `TestALargeImportDuringAnEventOfManySitesTakesSeveralDecisions`, and 2.0 million in `TestASmallImportDoesNotMakeLatecomersOfThePathsOfASiteThatWaitsToBeGathered`. A slice is 400,000.
