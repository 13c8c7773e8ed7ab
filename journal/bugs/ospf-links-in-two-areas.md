# Of two links in different areas, one was dropped

**Found by** a tester, a model.

**How it showed.** `route` named the wrong routers, and the dropped link's failure opened no event.

**Cause.** Between two routers, only the area with most links was kept, as if all described the same ones.

**Fix.** Each area has its own links, and ways follow OSPF's preferences. See [the design](../areas-and-topologies.md).

**Test.** `TestRealDumpsGiveTheWaysThatTheirRoutersTook`, `TestOnlyALinksFailureMakesItLeave`, `TestInferredHopsAreThoseOfTheKernelsRoutes`.
