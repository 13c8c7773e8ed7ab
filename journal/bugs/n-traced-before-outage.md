# Paths that were traced onto a detour just before an outage stayed out of the event

**Found by.** An independent model testing the core under faults.

**How it showed.** A link failed, its first paths were traced, and probing stopped for 15 s. The event came afterwards and said that it was complete, with up to 47 of 150 paths
as `inferred_unchanged` although their histories had them on the detour.

**Cause.** A change had 12 s by the clock in which a site could be found for it. Its path's route was true, so no probe differed again.
If every path had been traced while the pool was away, there was no event at all.

**Fix.** When a vantage point's results, or the pool's answers, have stopped for over 4 s, the planner asks the shard for the unexplained changes of the 30 s before and of the gap.
It traces each path again, and rules on the change as if that trace had found it. Changes that an outage left undecided get their time again.
A site does not grow old while its shard measures nothing.

**Test.** `TestPathsThatWereTracedJustBeforeProbingStoppedAreInTheEventThatFollows`, `TestAFailureWhileThePoolIsAwayIsAnEventOnItsReturn`.

**Cost.** One trace for each such change. After an outage an undecided change can wait 14 s more for its fate.

**Attempts that failed.** None. A change that got its fate during a pause keeps `not_spreading` in the history, though the event has its path.
The list of paths to trace again is not stored, so an election in the seconds after a pause still loses it.
