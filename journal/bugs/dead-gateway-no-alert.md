# A dead gateway raises no alert

**Found by.** An independent model, on FRR routers.

**How it showed.** A site's gateway answered nothing, not even at its own address. Its routes ceased to be current, and `status` named the problem. No event came, so no rule matched.

**Cause.** The prober takes total silence for [its own deafness](../not-looking.md), and keeps no trace. The shard would not take one either: a trace that heard no hop [is no route](k091-route-of-no-hops.md).

**Fix.** None. It is the known issue `dead-gateway-no-alert`.

**Test.** `TestASiteWhoseGatewayIsDeadIsAnEvent`.

**Ways that were read through, and not built.**

- An unanswered ARP request would tell a dead gateway from a filter on the host, and the prober already asks the kernel for those. But the shard would have to store dark routes of no hops, and events would need paths with no reply as proof.
- It would also cover only probers that reach their servers by another link. Most use the same gateway, and just fall silent.

So what is missing is an alert on a vantage point that is not watching, for whatever reason. That is a new kind of rule and notice.
