# A failure was taken for an undo when its paths moved onto a link that an event had left

**Found by** two independent models, testing the planner and the operator's tools.

**How it showed.** 18 paths moved to a way that 342 others had always taken. When that way failed, all took the first one. The 342 were put down to the undo,
and had no event, or one that settled in 6 s. After an undo the same held for three minutes.

**Cause.** The shards and the pool knew a return only by its shape: onto the event's sites, or off its detour. Nothing asked whether the path had ever left.

**Fix.** A path that had its old route 12 s or more before an event's first sign is not returning from it. The shard reads that time from the path's course or history,
and sends it with the sighting. True returns beside such paths do not count against their event. Also:

- A path that goes back from two events in one trace has returned from both. The later one used to take it as a new move.
- An event traces a path that another's undo has taken off its site once, and no longer for as long as it lasts.

**Test.** `TestAMoveOntoALinkThatAnEventEmptiedIsNoReturn`, `TestAnUndoIsSeenAtAnotherTTL`.

**Cost.** A read of one path's history for some sightings. A sighting and a tally each have one more field, within protocol 2.

**Attempts that failed.** The course alone has only a route's latest trace, and an undo has many unmoved paths traced again.

**What is left.** A path that was first measured during the event, or just before, is still judged by the shape of its change.
