# A few dark paths in a large event paged nobody

**Found by** an independent model, testing the running cluster.

**How it showed.** Ten paths of 4,000 were cut off, and a rule on fewer did not match. Had the sample met one of ten among 3 million, it would have counted 1,500.

**Cause.** Harm was read from an even sample of 2,000 paths alone.

**Fix.** Where that sample has under 100 paths that were traced as cut off, the shards list all such paths of the round, or an even 2,000 or so. Those stand for each other, and the even sample for the rest (`digest/strata.go`).
Headlines, rules and reports all read both. Only the even sample says what untraced paths did, or the picked ones would darken them.
To find them, each vantage point keeps a bitmap of the paths that any trace has found cut off. Only those have their moves read, and no route is predicted for the others.

| Option, judged by reading | Why not |
|---|---|
| Sift all of the event's routes at each look | It predicts 3 million routes every 10 s |
| A sample as fine as the rule's threshold needs | The same, for a rule on ten paths |
| Paths whose stored route is broken now | A closed round's figures would shrink as they heal |
| A bitmap for each round | It changes the ledger's format, and must follow merges and handovers |

**Test.** `TestAFewDarkPathsInALargeEventPage` and `TestOnlyPathsTracedAsCutOffAreListedSo`.

**Cost.** It begins at cluster version 2. The bitmap is never cleared, so it grows to a bit a path at most, and the listing gets slower with it. [Harm in time](../harm-in-time.md) has the figures.
A few paths that are only predicted to be cut off, or whose outage has ended in a detour, still count by the even sample.
