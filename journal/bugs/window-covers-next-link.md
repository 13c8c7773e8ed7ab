# A window silenced a fault at the next link or router

**Found by** an independent model, testing the running cluster.

**How it showed.** A window on a link's /30 covered the sure failure of the link after it. A window on a router covered a black hole at the next one.

**Cause.** An end that stands only for its router lost its port's names but kept its address. For a router's fault, the far end of the link into it was added.

**Fix.** `Place.RouterOnly`. A link's subnet, or a port's address, does not name a router. Degradations use the same places.

**Test.** `TestAWindowCoversOnlyWhatItsPlaceExplains`.

**Cost.** Work on a router that is named only by the address of one listed port can now page. Name the router.
