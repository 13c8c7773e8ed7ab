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

## One rule

Nine cases of doubt still left 28 runs of 100 wrong, since most paths had been moved by an event that never listed them. So the question was turned round: what shows that a route was in force?
For each sampled old route of 53 runs, 26 or more of them wrong, a patched build recorded how it stood to every other round. Rules were then tried on that record.

| Measured only if the path was at rest, and no earlier round that went on had | Runs wrong | Old routes measured |
|---|---|---|
| listed the path | 19 | 89% |
| shared any path with this round | 5 | 53% |
| taken any path off one of its hops | 4 | 43% |
| **that, or turned any off at one** | 2 | 30% |
| existed | 0 | 8% |

The last would leave no measured route in a real network, where some incident is always open. For the same reason background changes cast no doubt.

**Fix.** A shard keeps up to 1,024 such hops for each round of an incident, as a `stir`, from cluster version 2. `judgeOld` replaces `guessOld`.
A doubted route is served as predicted, with `last_traced_at`. Without that time, a rule on added delay would have missed its page in most overlapping events.

**Tests.** `TestARouteThatAnotherIncidentCameNearIsNoMeasuredOldRoute`, `TestAnOldRouteInDoubtIsPredictedAndSaysWhenItWasTraced` and `TestASlowDetourIsToldThoughTheOldRouteIsInDoubt`.

**Cost.** Where six events overlap, two in three old routes are predicted, and nearly all of those are true. Exports have no time for them. Judging a route of 15 hops takes up to 0.25 µs for each earlier incident.
