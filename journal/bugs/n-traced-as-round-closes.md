# A path that was traced through a lead as its round closed had no state in it

**Found by.** An independent model testing the scorer.

**How it showed.** `unaccounted_paths` was 1 on seed 3045 of [`flap.yaml`](../second-look/flap.yaml) at `04e1767`.

**Cause.** The planner lists a closing round's last paths from what the shard has applied. A trace in the entry before was not among them, and the round was frozen before the planner heard of it.

**Fix.** The round's last update names its leads, and the shard lists the paths that have been traced through them.

**Test.** `TestAPathThatIsTracedThroughALeadAsItsRoundClosesHasAState`. With the fix, that seed at that commit gives 0.

**Cost.** One more field in a shard's log, within format 2. A trace that is saved after the closing still adds no path: a closed round is frozen.

**Attempts that failed.** None.
