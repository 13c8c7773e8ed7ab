# An allowed outage on a customer's port paged when a reroute met it

**Found by** [the judge of pages](../judge-of-pages.md), in stories 3076, 3108 and 3157.

**How it showed.** A port was down in a window that allowed it. A reroute then began or ended before the border router, and the customer's rule paged.

**Causes.** After the move, the border router answers from another address.

- If it refused, the break was off the usual route, and the port was no longer the very next link.
- If it dropped the packets, a new event guessed at that router, which was in no window. An event that is at a path's break spoke for it alone.

**Fix.** A refusal off the usual route may be for either of the next two links. And while an event's cause is a guess, a window excuses a path that vanishes on its very link into the destination's network.

**Tests.** `TestAWindowOnACustomersPortExcusesItsRefusalsOnADetour` and `TestAWindowOnACustomersPortExcusesItsPathsThoughTheGuessIsTheRouter`.

**What is left.** A rule on moved paths still pages for that new event.
