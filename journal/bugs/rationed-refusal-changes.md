# A rationed refusal fills the history with changes

**Found by.** A model that tried a provider's questions on FRR routers.

**How it showed.** A Linux router had no route for a customer, and refused one probe a second. The 60 paths gained some 20 changes to `dark` a hop early, and `impact` put most of the break at that healthy hop.

**Cause.** Whether a trace draws the refusal is chance. The planner knows the two ends for one cut, but the shard stores each turn as a change.

**Fix.** None. It is the known issue `rationed-refusal-changes`.

**Test.** `TestAPathBehindRationedRefusalsHasOneChange`.

**Attempts that failed.** The shard set aside a dark trace that lacked only an open event's refusal, as it does a mixed one. In a minute, 180 paths then had 79 to 86 false changes on four seeds, against 133 on one before.
The rest were paths that had first been stored as dark, and later drew the refusal. That was too little for a change in how entries apply. A whole fix must keep the better route without calling it a change.
