# An outage that was refused in small steps never paged

**Found by** the model that [summed black holes](small-steps-never-page.md), as what that left out.

**How it showed.** A router refused 10 paths, and a minute later 10 more. A rule on 15 never paged.

**Cause.** A refusal or loop had no place, so that a day's withdrawn prefixes would not add up at the router that refuses them all.

**Fix.** It has the place where the paths are turned back, for sums only. It starts a sum only while it is news, which is 30 minutes. Events that each match a rule still page apart: one router's refusals need not have one cause.

**Test.** `TestAnOutageThatIsRefusedOrLoopsInStepsPages`.

**Cost.** Unrelated withdrawals page if, within 30 minutes and at one router, they match a rule in steps of a sixteenth or more. That many paths are then truly unreachable. How often it happens on real churn was not measured.

**What is left,** as `slight-steps-never-page`. Smaller or slower steps have the same traces as everyday withdrawals.
