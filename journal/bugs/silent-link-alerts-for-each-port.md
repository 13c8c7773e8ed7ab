# A slow link with a silent far end alerted seven times

**Found by** an independent model, comparing the page with the command line.

**How it showed.** One simulated link had five degradations outwards, one for each port into its router, and two inwards. `quality` also showed them for the routers before.

**Cause.** Such a link goes by the hop before it. Only the two IP versions of a link that answers were joined, and `quality` matched any address at either end of a port.

**Fix.** The outward ones of one router are twins, and their paths are counted together. An inward one that began within a minute shares their alert. `quality` asks `faultIn`.

**Test.** `TestALinkWithASilentFarEndAlertsOnce`, `TestARouterIsNotGivenItsNeighboursSilentLink`. The scenario that showed it, played again against a real server, had the same seven degradations and one alert.

**Cost.** Two silent links of one router that are slow at once raise one alert under a rule. A router's history reads all 64 pages of each minute.

**Without an inventory.** Two ports are taken for one router's if routes lead from both to the same hop, and their degradations began within a minute: `TestALinkWithASilentFarEndAlertsOnceWithNoInventory`. That reads a sample of routes for up to 64 ports a minute. Ports that share no later hop which answers cannot be joined, and in doubt each alerts.
