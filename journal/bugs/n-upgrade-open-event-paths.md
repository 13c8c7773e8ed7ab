# An event that was open at the upgrade showed moved paths as unchanged

**Found by** an independent model testing the operator's tools.

**How it showed.** Up to 21 of 360 paths stayed `inferred_unchanged`, or became `unchanged`, while their history had the event's change. With probers of 0.1.0, a black hole's event lost up to 85% of its paths.

**Cause.** Release 0.1.0 wrote its ledgers some seconds after its fates, and kept no courses. So the new planner placed such a path by its new route, outside every site, and the shard saw no change that forbade `unchanged`.
Of a black hole's leads, only the hop before it counted as dark, so silence at the others proved nothing.

**Fix.** A new leader reads those moves from the history, and reports them. No trace makes a path `unchanged` in a round of format 1. All leads of a dark event are dark.

**Test.** `TestAnEventThatWasOpenAtTheUpgradeEndsWithAllItsPaths`, `TestNoTraceVerifiesAStayInARoundOfFormat1`, `TestTheLeadsBehindABlackHoleOfFormat1AreDark`. Seven real upgrades ended with all 360 `changed`.

**Cost.** While such a round is open, each new leader reads the rows of its traced paths that are not `changed`.

**Attempts that failed.** None.
