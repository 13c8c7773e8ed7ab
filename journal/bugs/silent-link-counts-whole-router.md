# A slow link with a silent far end counted all its router's paths

**Found by** an independent model, testing the running cluster.

**How it showed.** A customer's link of 45 paths was said to carry 285, and other customers' rules paged.

**Cause.** Paths were counted through the link's hop, which is then its near end.

**Fix.** Only those count whose next hop is silent or the destination. Two such links of one router are still one.

**Test.** `TestALinkWithASilentFarEndHasOnlyItsOwnPaths`.

**Cost.** Up to about 4,000 routes are read a minute for each such link and rule. Past that the count is an estimate.
