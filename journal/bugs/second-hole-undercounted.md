# A hole on a healed hole's detour was undercounted

**Found by** an independent model, testing [paging by outage](../paging-by-outage.md) on the running cluster.

**How it showed.** The detour dropped 300 paths for 35 s. A rule on 200 did not page, and `report` gave 270 to 282 of 350 dark path-minutes. The undercount was older, but the first alert used to be firing still.

**Cause.** The event reported all its paths, but predicted no new route for the untraced ones. Those counted as unknown.

**Fix.** Such a path is dark if 16 that cross its break were first found so, and twenty times as many as got through. The rule now pages. Why the predictions are withheld was not traced.

**Test.** `TestHarmHasACourseInTime`, "most have no predicted route".

**Cost.** One more pass over the sample.
