# A change among a balancer's hops was current for 15 minutes

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A real change to another of a per-packet balancer's learnt hops left the old route current.

**Cause.** A reply from any learnt hop was no evidence.

**Fix.** Such a reply raises a doubt. See [Facts](../facts.md).

**Test.** `TestAChangeAmongABalancersHopsIsNotServedAsCurrent`.

**Cost.** More probes at balancers, so the watch leaves those hops alone.

**Attempts that failed.** Lifting the doubt when the stored hop is heard on another path was rejected: it hides a change of only some destinations.
