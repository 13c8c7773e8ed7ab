# Importing traces of a black hole closed its alert

**Found by.** An independent model testing the clients and connectors.

**How it showed.** An alert fired on for 4 dark paths. Their `traceroute` output, two hops and then stars, was imported, and the alert closed.

**Cause.** Other tools never say `dark`, and any later route that was not known to be broken counted as getting through. "All back" and maintenance windows took it for the old route, too.

**Fix.** A route that ends in a gap at the break, or part way along the old route, says nothing of a path that was cut off.

**Test.** `TestATraceThatFallsSilentAtTheBreakShowsNoReturn`.

**Cost.** None. The stored route still turns from `dark` to `gap`, so the path's return is seen in its turn and not by a retrial.

**Attempts that failed.** None.
