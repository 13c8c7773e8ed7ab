# A foreign route was called over while a second router that had it was away

**Found by** a tester, a model. Release 0.5.0 has it too.

**How it showed.** Two routers had one hijack. The second's BMP session broke, and the first withdrew the route. The alert closed after the hold. With the two swapped, it waited.

**Cause.** A survey gave each route with only one of the tables that had it, and an alert kept that one as its witness.

**Fix.** A survey names the prefixes that alerts keep or are about to, and gets those from every session. A kept route remembers its other feeds. When its own has said that it is gone, it passes to one that cannot say.

**Rejected on paper.** Giving every route from every router. Routes that are unusual but expected are many, and a hundred routers would fill the answer.

**Tests.** `TestAForeignRouteLastsWhileASecondRouterThatHadItIsAway` has up to six routers withdraw or go away in a drawn order. `TestAFollowedRouteIsGivenForEachRouter` is for the survey.

**Cost.** A router that is taken out for good holds the alert for a day, if it had the route. An alert's routes share about 2,048 other feeds, and each may keep four.
