# A hole that healed on an event's own detour left a false event open

**Found by** random stories of a flap and a black hole, in the planner's test network.

**How it showed.** A hop was added to some paths, and packets were dropped behind it for a while. When the hop went again, a new event opened on it and stayed open.

**Cause.** One event had both faults. The hole's end led through one of its sites, and so passed for the whole return. The true return then had no earlier route to match.

**Fix.** A path that gets through, and still has a hop of the detour, has not returned.

**Test.** `TestAHoleBehindAnAddedHopLeavesNoEventOpen`.

**Cost.** Nothing.

**Attempts that failed.** Asking that most of the event's traces had joined that hop: those of the hole outnumber them.

**What is left.** The hole's end is in no event in the paths' histories. Of 250 such stories, 11 still went wrong: in 6 true routes stayed `suspected`,
in 4 a hole on a few origins was reported only in part, and in one an event showed a path as changed that no probe had seen away.
