# Failovers kept a dead vantage point from paging

**Found by.** A tester, a model.

**How it showed.** With the leader killed every 50 s, no page came in four minutes. Two testers found it.

**Cause.** The minute of silence was counted in the leader's memory. So was the hold before a closing.

**Fix.** The time that leaders have seen it silent, or back, is stored every 5 s until it is decided. The page came after 78 and 80 s, against 71 s with no failover.

**Test.** `TestASitesClocksGoOnFromOneLeaderToTheNext`.

**Why not `heard_at` alone.** No prober is heard while the servers are down, so every site would page when they came back. The stored time of the last look is written only once a minute, and cannot tell a failover from such an outage.

**Cost.** About 12 more writes of the state of alerts for each silence, and as many for each return.
