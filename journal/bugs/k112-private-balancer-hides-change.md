# A balancer on private addresses at one vantage point hid a change at another

**Found by.** An independent model testing ordinary incidents.

**How it showed.** Two vantage points had different routers at 10.0.0.1 and 10.0.0.2, and one balanced packet by packet over its pair. When all the other's
paths moved from the first to the second there was no event and no change, and the old routes stayed current.

**Cause.** The shard, the planner and the pool each knew a balancer's hops by address alone.

**Fix.** A fork names the vantage point that saw it, and its local addresses count there alone, in all three. What an older log learnt keeps its meaning, and is
forgotten within 15 minutes.

**Test.** `TestABalancerOnLocalAddressesHidesNoChangeAtAnotherVantagePoint`.

**Cost.** A new field in a shard's decisions and checkpoints, and in a fork. Vantage points that do share a privately numbered balancer each learn it.

**Attempts that failed.** None.
