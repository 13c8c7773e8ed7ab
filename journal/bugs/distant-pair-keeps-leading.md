# Two slow servers that shared a site went on leading

**Found by.** An independent model that checked a record of clients' calls.

**How it showed.** Two of five servers were 300 ms from the other three. After 40 s they still led the catalog, so a read at a quick server took 800 ms, and not 1.

**Cause.** A server took its delay from its quickest peer, which was the other slow one.

**Fix.** It takes the round trip to its nearest majority, which is what a leader waits for. With three servers that is the same.

**Test.** `TestADistantMinorityIsSlowThoughItsServersAreNearEachOther`.

**Cost.** A sort of the peers every 0.4 s.

**Attempts that failed.** None.
