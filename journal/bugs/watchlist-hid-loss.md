# The watchlist's shortest interval hid a customer's loss

**Found by** a tester, a model. With 50 paths on `10s`, a link that lost 25% had about 45 probes a minute in `quality`, against 1,500 without the list, and no alert came.

**A wrong guess** was that the watch passes over listed paths as busy. In the planner's test world they got 5,160 checks a minute, and as many other paths 5,280.

**Cause.** The meter places a minute's checks at its end, and dropped any whose path had been traced since, as the route might have changed. A listed path always has been.

**Fix.** `MayHaveMoved` asks the path's course, so a trace that found the same route drops nothing. It reads a course only for a path that has been traced since and has changed lately. Nothing stored changes.

**Tests.** `TestLossIsFoundOnPathsThatAreTracedOften`, and for the other side `TestChecksFromBeforeAMoveAreNotChargedToTheNewRoute`.
