# Answers about one path denied an outage that its event proved

**Found by** an independent model, testing the running cluster on FRR routers.

**How it showed.** `route --at` said "reached" for half of 480 paths with a proof, and `history` and `changes` had nothing.

**Cause.** They read only traces, and most moves are never traced.

**Fix.** They name the events, and `route --at` gives the round's route as a prediction.

**Test.** `TestAPastRouteNamesTheEventThatHadMovedItsPath`. The other two have none.

**Cost.** One search of events for each call, not measured.
