# A customer is paged for paths that were only inferred to be dark

**Fixed** by [a draw during the wait](../set-of-cut-paths.md#inference). An independent model found it. The rest of this note is from before.

**How it shows.** On a mock network, a router dropped 20,000 paths but for 46 of one customer's 50, which were scattered among the rest. That customer's rule on 15 paged.
When the 46 were in one prefix, the planner cleared them in time, even with a `wait` of 3 s.

**Cause.** An inference holds for an event's paths as a whole, and a rule applies it to a few that no probe has tried.

**What was tried** ([the patch](paged-on-inference.patch)). A rule that matched only by inference had its paths traced, and waited up to 20 s for 16 of an even draw. One run each, at the default budget:

| | False page | True page of a second customer |
|---|---|---|
| As it is | after 20 s | after 20 s |
| With the patch | after 40 s | after 40 s |

**Why it failed.** Too few traces came in: some 80 in a minute, for two rules. A provider has dozens.
And a path that is first traced at home cannot be told from one that was dark and has healed. It counts as having "got through again", and rules go by a round's worst. The patch's own test fails on that.

**Not built.** Tracing during `wait`, and scaling the count by what that finds, would delay nothing. At that rate it would serve two or three rules.

**Test.** `TestPathsThatAreOnlyInferredFromAFewDarkOnesDoNotPage`, which is expected to fail.
