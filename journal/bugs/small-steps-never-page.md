# An outage that spread in small steps never paged

**Found by** an independent model, on FRR routers.

**How it showed.** A filter took 240 paths, and a minute later 240 more. A rule on 300 never paged.

**Cause.** Each step was an event, and each event was judged alone.

**Fix.** The open events that do not match a rule are added up by the hops after which their paths vanish now. If a sum matches, so does each of its events, and they share an alert as [an outage that spreads](spreading-outage-pages-again.md) does. The rule ends once the sum has been too small for the hold.

**What is not added up, and why.** Prefixes are withdrawn all day, and one router refuses or drops them all. At full size 25 of them make the default rule's 10,000 paths. So refusals are left out, and so is a step of under a sixteenth of the rule, which one destination at 400 vantage points is. That is reasoning, and was not measured on real churn.

**Found on the way.** Two updates of one alert in the same look had the same id, so a receiver dropped the second. The later now amends the earlier.

**Tests.** `steps_test.go`.

**Cost.** Every 10 s, for each rule, up to 64 small events are asked for one path that is cut off, and those that have one are sampled. Nothing is read unless two of them have enough paths together.

**What the first fix got wrong.** An independent model found that a step which a window allowed was summed, that an event which had matched alone and shrunk was not, and that steps with alerts of their own each paged for the sum. All three have tests.

**Afterwards.** [Refusals](refused-steps-never-page.md) came to be summed, and so did [what an undone step leaves dark](undone-step-closes-sum.md).
