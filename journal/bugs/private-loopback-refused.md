# One private loopback made a router unaskable

**Found by** an independent model, comparing the page with the command line.

**How it showed.** `impact` and `paths --through` asked for a vantage point, which the page cannot give.

**Cause.** Any private address among the hops was refused.

**Fix.** `impact` trusts the inventory, and says so. A list of paths leaves out a private loopback that no route shows.

**Test.** `TestARouterWithAPrivateLoopbackNeedsNoVantagePoint`.

**Cost.** A list of paths still needs a vantage point if the router has private links, or if it is of an event or the past.
