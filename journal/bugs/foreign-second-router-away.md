# A foreign route is called over while a second router that had it is away

**Found by** a tester, a model. It is open, and 0.5.0 has it too.

**How it showed.** Two routers had one hijack. The second's BMP session broke, and the first withdrew the route. The alert closed after the hold. With the two swapped, it waited.

**Cause.** A survey gives each route with only one of the tables that have it, and an alert keeps that one as its witness.

**What a fix needs.** A witness for each router, in the survey's answer and in the alert.

**Test.** `TestAForeignRouteLastsWhileASecondRouterThatHadItIsAway`, which is expected to fail.
