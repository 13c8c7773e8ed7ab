# Paths that were added again during a flap had the failure as their old route

**Found by.** An independent model testing the core.

**How it showed.** Destinations were removed in one round and added in the next. Up to all 96 were reported, with the refused route as the old one and the repair as the new.

**Cause.** The planner still knew the route that each had left before its removal, and placed it in the next round by that. The shard had only the route discovered since.

**Fix.** The planner forgets the detours of a path that is removed.

**Test.** `TestAPathThatIsAddedAgainInALaterRoundDoesNotGetTheFailureAsItsOldRoute`.

**Cost.** Like any path that is new during a round, they are not reported by it.

**Attempts that failed.** None.
