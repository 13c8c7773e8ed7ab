# A cut that took two equal hidden links paged nobody

**Found by** a tester, a model.

**How it showed.** Two events each had all 100 paths as `superseded`, though all were on the detour.

**Cause.** Each link was weighed alone, so its other equal-cost way was the other dead link.

**Fix.** Links that leave together are weighed together. If they take all of a step's ways, the one with the greatest share reports it. See [the design](../hidden-detours.md).

**Test.** `TestLinksThatLeaveTogetherAreWeighedTogether`, `TestEveryStepOnADetourIsInAnOpenEvent`.
