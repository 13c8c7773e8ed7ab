# An old route was given as measured though the path had left it

**Found by** an independent model, with a trial scorer.

**How it showed.** In 68 of 100 drawn runs.

**Cause.** The stored route was taken for the route just before. It may be a later return, or older than an untraced move by another event.

**Fix.** `guessOld` labels it predicted in those cases, from cluster version 2. A proof fixes the answer, so none is revised. A second pass traced 25 more cases, and added four: the last round's own detour, filled in by a later trace; a break that came after the round began; another round's loop, or its detour with carried hops; and a trace of the return.
So is a route of format 1 that avoids the round's sites, since it may be an undone detour.

**What is left** is mostly a move that no event ever listed for that path. Only a trace just before the round could rule that out.

**Test.** `TestAReturnAfterARoundBeganIsNotItsMeasuredOldRoute` and `TestALastRoundsDetourThatIsFilledInIsNotTheOldRoute`. Two older tests now want a predicted old route, for a path that an earlier open event reports.

**Cost.** Some true old routes are labelled predicted. [The figures](../claims-and-evidence.md) are in the journal of claims.

**A third pass** found that the doubt was lost as a round closed: the copies of the earlier rounds kept only the paths that those had reported. They now keep all that they may have moved, which since the [sweep](samples-called-paths-unchanged.md) includes those that they never probed.
A route that one trace had found minutes before, with no open round to hold the path there, is predicted too. `TestAnOldRouteThatIsInDoubtStaysSoWhenItsRoundCloses` and `TestARouteThatOneTraceFoundMinutesBeforeIsNoMeasuredOldRoute` show both.
