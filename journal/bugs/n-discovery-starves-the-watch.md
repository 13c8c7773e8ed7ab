# A long discovery took the watch from the paths that were known

**Found by.** An independent model testing the prober.

**How it showed.** With 30,000 destinations added to 600, the known paths got 6 probes a second of 100, and nine in ten had no turn in over twice their earlier bound.
With 3,000 added to 4,000, they got a fifth of what they had before, and would have afterwards.

**Cause.** Paths with no route took turns in the round, each a probe of the first hop. And discovery left the watch its fifth, however many paths were known.

**Fix.** A path takes no turn until it has been traced. Each discovery names the watch's part of the budget: that of the paths that are known, from a fifth to a half.
The prober gives discovery whatever the watch does not use. The round still grows by each path that is found.

**Test.** `TestALongDiscoveryTakesNoTurnsFromKnownPaths`, `TestADiscoveryLeavesTheWatchThePartOfThePathsThatAreKnown`.

**Cost.** Discovering 250,000 paths at 300 probes a second takes 11 hours in place of 8. Orders have one more field, which a prober of 0.1.0 ignores.

**Attempts that failed.** None. Holding discovery to a share in the planner was not built: a trace's cost is only a guess there.
