# A path in a second event was listed with no new route

**Found by.** An independent model testing the core.

**How it showed.** `TestFailureOnTheDetourIsASecondEvent` failed on 3 seeds in 40, and on one of its own once another fix had changed the planner's random draws.

**Cause.** A reply from before the first failure still stood against a hop that the path's next trace had only carried. It was taken for a sight of the second event's route, and ruled out the right prediction.

**Fix.** A reply that is older than the old route's trace is no part of a prediction.

**Test.** `TestAReplyFromBeforeTheOldRouteWasTracedSaysNothingOfTheNew`. The story is unchanged, and passes all 40.

**Cost.** None.

**Attempts that failed.** None.
