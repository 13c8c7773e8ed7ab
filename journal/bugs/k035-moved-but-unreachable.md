# `event` said "Moved" of unreachable paths

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** "Moved 500 paths", of which 498 were unreachable. The packaged docs had 18 dead links, and the demo killed the server whose page it printed.

**Cause.** Only alerts and the page read the paths' new routes.

**Fix.** Lists, alerts and reports share one sample. See [impact](../impact.md).

**Test.** `TestAnEventLeadsWithItsImpact`, `TestEveryLinkInThePackageLeadsSomewhere`, `TestThePageThatIsPrintedStaysUp`.

**Cost.** A read of the shards for each event listed.

**Attempts that failed.** None is on record.
