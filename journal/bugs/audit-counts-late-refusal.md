# The scorer takes a late refusal for a change, and finds no account of it

**How it showed.** `eval --draw 61079` had 34 `unaccounted_paths` on a build from the middle of [the work on grouping](../one-cause.md), and does so every time on that build.
It has none on 0.4.0, `91d179d9`, `2979dad3` or `08d43bcf`. Nor have twelve more small seeds on `08d43bcf` (61083, 61087 and so on to 61127).

**Cause.** The scorer is at fault, and no path was dropped. A build that printed both sides showed that the two changes were of one kind: a `dark` route gained the hop that refuses it, and became `unreachable`.
Since cluster version 2, the shard takes that for [the same cut in more detail](rationed-refusal-changes.md), and serves the step with no zones and no fate.
The scorer works out zones for itself with `route.Diff`, and lacks that rule (`route.LacksRefusal`). So it saw a zone at the last hop, and asked for the account of the 11, 2, 11 and 10 paths through it. Each was empty.

The audit draws only 100 changes of a run, so whether it meets such a step is chance. Both rules are in 0.4.0 and still stand, so any run with rationed refusals can fail in this way.

**Fix.** The scorer now excuses a step only if the routes differ by that refusal alone, and it was served with no zones and no fate. The scorer still takes no zone from the product.
On the build that showed it, the 34 become 0, and the run's other wrong answers stay. The scorer's tests pass with it, and its new test fails without the rule.
Drawn seed 64023 at `5a62c746` had 956, and none with it.
It narrows the check of the fourth promise, so a model that did not write it reviewed it, and found it as strict on everything but that step. It named two limits: the scorer calls the product's own `route.LacksRefusal`, so widening that widens the excuse; and a silent drop that truly becomes a refusal at the same hop is excused too.

**Left over.** By reading, the opposite gap exists too: a break beyond a gap has a zone by `route.Moves` and none by `route.Diff`, so its account is never audited.
