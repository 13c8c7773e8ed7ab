# The test of a prober whose replies are filtered failed now and then

**Found by** CI, once, in `TestRoutesAreNotCurrentWhileTheProberCannotMeasure/replies_filtered`.

**How it showed.** The test found a change although the network had made none. The route before it had no hops, and ended in `gap`.

**Cause.** It was [K91](k091-route-of-no-hops.md), and no fault of the test. The test waits for one route before it turns on the filter, so other discoveries may still be under way.
One that heard nothing was stored as the path's first route, and the true route was later listed as a change from it.

**Fix.** It has two halves. A prober drops a trace whose silence may be its own deafness ([earlier](../flaky-tests.md#when-silence-counts)), and the shard now takes no first trace that heard nothing.

To show it, the test was made to add a destination while the filter was on:

| Prober's half | Shard's half | Changes from an empty `gap` route | Test |
|---|---|---|---|
| off | off | 14 | fails |
| off | on | 0 | fails, for routes that were cut short or went dark |
| on | on | 0 | passes, 2 of 2 |

**Tests.** `TestNoRouteIsCutShortByTheProbersOwnDeafness` and `TestAFirstTraceThatHeardNothingOrIsMixedGivesNoRoute`. The test that failed is unchanged.

**Cost.** Nothing more than K91's.
