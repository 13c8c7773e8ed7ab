# A LAN whose two levels had different DISes counted twice

**Found by** a tester, a model.

**How it showed.** When one router became the DIS of both, an event opened on a healthy link.

**Cause.** Links were made for each pseudonode.

**Fix.** Links are made for each level, and the levels' are then merged.

**Test.** `TestOnlyALinksFailureMakesItLeave`.
