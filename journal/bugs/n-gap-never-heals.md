# A route that ended in a gap stayed so when its destination came up

**Found by** an independent model testing the fixes to the prober.

**How it showed.** Twenty hosts behind a router that never answers were down when discovered. 100 s after they came up, all were a current `gap`, with a recheck bound of 4 s.

**Cause.** The watch asked at most one TTL beyond a gap, and that seldom. The fix for [dark routes](k092-dark-behind-silence.md) left gaps out.

**Fix.** The turn of such a route has a second check, with TTL 64. A reply has the path traced, and the trace crosses the silence.

**Test.** `TestARouteThatEndsInAGapHealsInItsTurn`.

**Cost.** One more probe for the turn of a route that ends in a gap, out of the watch's share.

**Not chosen.** Giving a gap the turn of a dark route. That asks none of its hops, and so would miss a change of them.

**What remains.** A destination behind more than 15 silent hops answers but is never reached, so each turn has it traced in vain.
