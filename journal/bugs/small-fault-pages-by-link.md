# A router that dropped a few paths paged once for each link into it

**Found by** a tester, a model, before any release had it. It came with [judging by the break](../judged-by-its-break.md).

**How it showed.** A core router dropped three flows that came from three routers, and there were three pages.

**Cause.** Paths with no event added up by their last router, and those were three.

**Fix.** They also add up by the router that they vanish toward. The inventory names it, or else the hop after it does. An alert takes another link into that router if it is found within 30 s of the page, and then names the router. A later one pages.

**Tests.** `TestARouterThatDropsAFewPathsFromTwoLinksPagesOnce` and `TestASecondLinkIntoARouterPagesIfItFailsLater`. The tester's story gives one page, with an inventory and without.

**What is left.** With no inventory, paths that both enter and leave a router by different links show nothing in common.
