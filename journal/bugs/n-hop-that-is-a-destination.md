# The page found no path through a router that was a destination too

**Found by** an independent model testing the clients and connectors.

**How it showed.** An event's filter, and a click on that router in its graph, gave 0 paths where `paths --through` gave 299.

**Cause.** An address was taken for a destination if any path of the cluster led to it, with no way to ask for the hop.

**Fix.** It is a destination only if some of the event's paths lead to it. The graph's links say `hop:`, which can also be typed.

**Test.** `TestAHopThatIsADestinationTooPicksThePathsThroughIt`.

**Cost.** None.

**Attempts that failed.** None.
