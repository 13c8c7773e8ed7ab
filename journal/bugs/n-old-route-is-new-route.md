# A changed path had the same old and new route

**Found by.** An independent model testing the core under load.

**How it showed.** A detour failed 15 s after the link. Up to 25 of the second event's 600 paths had the last route as both.

**Cause.** The old route was predicted from the first event's book, which had taken in traces from after the second failure.

**Fix.** A guess that equals the traced new route is made again without the traces that moved onto that route, and failing that the measured route stands.
If the guess crosses the round's site, the trace shows only the earlier move: it is no proof, and no new route.

**Test.** `TestTheRouteAfterADetourIsNotPredictedAsTheOneBefore`, `TestATraceOfAnEarlierEventsDetourProvesNoSecondMove`.

**Cost.** Up to four passes over the earlier book for each such path.

**Attempts that failed.** None.
