# Routes were current though their prober had sent nothing for 5 s

**Found by.** An independent model, testing the [fix for standstills](standstill-counted-as-watched.md).

**How it showed.** After all servers had stood still for 8.5 s, routes that had changed meanwhile were current for 0.2 s. A killed prober's routes were current for 9 s.

**Cause.** A prober says that it is idle after 5 s without a probe. But one that could say nothing was believed to be at work for 9 s.

**Fix.** An answer takes a route for not current once its prober has been unheard for 5 s. The prober's next call says whether it was idle, and if it was not, its routes are current again at once.
This was once weighed and not built, since the limit of 9 s also decides which gaps an entry records. But the two need not be one limit. Gaps, `online` and all that is logged still go by 9 s.

**Test.** `TestNoRouteIsCurrentOnceItsProberMayHaveBeenIdle`. On three real servers, a killed prober's routes were current for 5.0 s, against 8.7 s before. While it ran, on a busy machine, all were current in 268 reads of 268.

**Cost.** Where a failover or starved servers keep a prober's calls out of the log for 5 to 9 s, its routes are not current until the next one is logged, even if it went on probing. One comparison for each route that is read.

**What is left.** A prober that stops sending while it is still heard, and falls silent just before it would say so, has current routes for up to 10 s after its last probe. It was 14 s.
