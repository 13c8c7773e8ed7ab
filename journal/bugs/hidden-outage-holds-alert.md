# An outage behind a mended one kept that from paging again

**Found by** an independent model, on FRR routers.

**How it showed.** A hole in the core healed. 90 of its 840 paths stayed dark at another router, and paged. When the core failed again, four holds later, nothing did.

**Cause.** Any path that is still dark holds the first alert, so the new failure passed for a flap.

**Fix, in part.** Once only such paths hold an alert, it is updated when twice as many are unreachable. That is still no new page: `again-only-updates`.

**What failed.** Letting paths that have paged under a later event hold only that alert. The first then closed with its paths dark, which `TestPathsThatARepairLeftCutOffPageOnce` and the manual forbid.

**Test.** `TestAnOutageThatComesAgainWhileAFewPathsHoldItsAlertIsTold`. It has no cost.
