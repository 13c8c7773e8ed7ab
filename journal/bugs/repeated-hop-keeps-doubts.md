# A router that answers at several TTLs kept routes in doubt

**Found by** an independent model, on a running server with a mock network.

**How it showed.** For as long as an event was open just behind such a router, a few of its true routes were always "not current".

**Cause.** The panel looked for the hop before the site at its first TTL only, and so took every path to have shifted. It traced one for each look, and each trace put the hops that it carried in doubt.

**Fix.** A path has shifted only if that hop is no longer at its TTL.

**Test.** `TestRoutesStayCurrentOnADetourBehindARouterThatAnswersThreeTimes`.

**Cost.** None. It saves the traces.
