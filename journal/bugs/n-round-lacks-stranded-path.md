# A later round lacked paths through its leads

**Found by** an independent model checking a record of clients' reads under faults.

**How it showed.** After an election, a second or later round had no state for up to 22 paths whose true route crossed its leads, some of them until it closed.

**Cause.** The shard listed a path by its route as the round began. These were stored on the detour of an undone event, or had been traced leaving the lead
a few seconds before the first sign. Only the planner's memory knew better, and a new leader recalls only the changes that an event was given.

**Fix.** The shard lists a path by its routes since 30 s before the first sign, by those from before an undone detour, and by all its recent ones while an undo's doubt stands.

**Test.** `TestAPathThatIsStoredOnAnUndoneDetourHasCrossedTheHopItLeft`, `TestAPathThatLeftAHopJustBeforeARoundHasCrossedIt`.

**Cost.** A round lists a few more paths. One that the planner knows nothing of starts as `inferred_unchanged`.

**Attempts that failed.** None.
