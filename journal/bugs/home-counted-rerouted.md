# Paths that were home counted as rerouted

**Found by** an independent model, checking reports against its own record.

**How it showed.** A link failed, then its detour, and then both were mended. `report` counted each path for up to 6 s after its trace at home.

**Cause.** The second round took its own old route, the first detour, for home.

**Fix.** A path's trail also has the route from before any that had not lasted. That is home too, unless it is the round's own new route.

**Test.** `TestAPathThatGoesHomeFromTheDetourOfADetourCountsNoLonger`.

**Cost.** One more route for each sampled path, between servers.
