# A drain was charged with an outage that was there before it

**Found by** a tester, a model, on FRR routers, 2 runs of 2.

**How it showed.** A filter on a border router cut a customer off. Then a core link into that router was drained. The drain paged as "6 of 126 paths unreachable", and `report --by link` charged it with their minutes.

**Cause.** The two breaks were compared by their last address, and the router answered from another port after the drain.

**Fix.** A round asks [where the path breaks](../judged-by-its-break.md), by routers.

**Test.** `TestARoundIsSparedTheOutagesElsewhere`.
