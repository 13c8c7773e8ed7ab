# A foreign route was called over while a second router's peer was down

**Found by** a tester, a model, on real processes. It is older than [the fix for a router that is away](foreign-second-router-away.md), which left it.

**How it showed.** Two routers had one hijack. The second's peer went down, and the first withdrew the route. The alert closed after the hold, in both of two runs. With the route only at the second, it waited.

**Cause.** A further feed was awaited only if it could not be seen. One whose peer was down was dropped, though the manual promises it ten minutes.

**Fix.** Each feed times that absence too, in key 4 of `OtherFeed`, and hands the time on with the route.

**Test.** `TestAForeignRouteAwaitsASecondRoutersPeer`.
