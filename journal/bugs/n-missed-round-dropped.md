# A shard that missed a round of a flap never accounted for its paths

**Found by.** An independent model testing the core under faults.

**How it showed.** A shard had no quorum while a link failed, returned and failed again. Round 1 then had no state for that shard's 60 paths, and said that it was complete.

**Cause.** A planner caught up with an event's latest round alone.

**Fix.** It goes through the earlier rounds that the shard has not closed, and gives the paths of their leads a state before it opens the latest.
A batch from the catalog that holds two rounds of one event is cut to the later, since the earlier could otherwise close the work on it.

**Test.** `TestAShardAccountsForEveryRoundThatItMissed`.

**Cost.** Nothing.

**Attempts that failed.** None.
