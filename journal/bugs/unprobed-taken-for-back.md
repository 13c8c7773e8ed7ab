# Paths that a repair left on the detour were current on their old routes

**Found by** the model that mended [the same for outages](dark-paths-current-after-undo.md).

**How it showed.** A reroute was mended for all but a few paths. Those that had only been inferred were served as current on routes that they no longer took.

**Cause.** An event is undone on a sample, and the undo lifted the suspicion of every unprobed path.

**Fix.** Each stays `suspected` until the hops of the round's sites have answered on that very path. A path that differs is traced, and is then left over like any other.
The checks get at most a tenth of the budget, after all other chores, or there would be no turn for the few routes that are plainly wrong.

**Tests.** `TestAfterADetourAnUnprobedPathIsCurrentOnlyOnceItsSiteAnswers` and `TestAFewUnprobedPathsThatARepairLeavesOnTheDetourAreNeverCurrentOnTheirOldRoutes`.

**Cost.** All those checks ask one router, and chores may use under 200 a second of the default `hop_cap`. By that arithmetic, the 3 million paths of `core-link.yaml` take over four hours to be current again.
At first each shard got an even part of that, [which slowed small clusters](idle-shards-keep-the-cap.md).
In 80 paired runs of `n-healed-black-hole.yaml`, where most paths are traced anyway, true routes that were not current went from 23.4% to 23.5%. In [67 drawn runs](../undo-and-repair.md#a-third-pass), with other fixes, they went from 20.7% to 26.4%.
It begins at cluster version 2, whose checkpoints hold the sites with each such batch.

**Not chosen.** Lifting a vantage point's suspicions after some hundred checks in a row agree would end the wait in a minute. But it would miss just the case that was reported, of ten paths in 40,000.
