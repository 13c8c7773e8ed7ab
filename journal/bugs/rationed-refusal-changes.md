# A rationed refusal fills the history with changes

**Found by.** A model that tried a provider's questions on FRR routers.

**How it showed.** A Linux router had no route for a customer, and refused one probe a second. The 60 paths gained some 20 changes to `dark` a hop early, and `impact` put most of the break at that healthy hop.

**Cause.** Whether a trace draws the refusal is chance. The planner knows the two ends for one cut, but the shard stores each turn as a change.

**Fix.** The prober carries a path's refusal over while that router is seen to ration them. From cluster version 2, the shard takes a dark route that gains its refusal for the same route in more detail.
Paths that have never drawn one still end a hop early, which stays the known issue `rationed-refusal-changes`. [Carrying the hop for those too failed](../rationed-refusals.md#what-failed).

**Test.** `TestAPathBehindRationedRefusalsHasOneChange`.

The stories then met an older fault, in 1 of 120. A trace that straddled the repair lacked the refusing hop, and the chore that should ask it again was dropped because the path was busy. It is now an urgent task.

**Attempts that failed.** The shard set aside a dark trace that lacked only an open event's refusal, as it does a mixed one. In a minute, 180 paths then had 79 to 86 false changes on four seeds, against 133 on one before.
The rest were paths that had first been stored as dark, and later drew the refusal. That was too little for a change in how entries apply. A whole fix must keep the better route without calling it a change.
