# Silent witnesses, forged resets, and packets that do not fit

Four ways in which the prober paged falsely, or failed to page. All were run on FRR routers, as the incidents `default-rations`, `default-rations-udp` and `resets`.

## UDP behind Linux's rations

**The problem.** A route is dark if up to three witnesses stay silent: the next routers, and the destination. With ICMP the destination has no ration, so a sound route always has one witness that answers.
With UDP every reply is an error, of which Linux gives each source one a second, and the prober's other probes take those. Pings were sent only if the destination alone was silent, lest they hide a filter on UDP.
A destination that never answers has the same fault with any protocol.

| Option | Verdict |
|---|---|
| Refuse a watchlist row with both `udp` and an interval | It was the stopgap. Two rows, or a prober of UDP, got round it |
| Ping whenever a route would go dark | It hides every filter on UDP, and every hole in one branch |
| Hold back the prober's other probes for a second, so that the ration refills | Decisive, but a check does not say which router it will meet, so all would have to wait |
| Leave it to the planner, which spares routers that are short of replies | It learns that after the first false traces, and did so already |
| **Ask each silent router with a probe that it has just answered, three at once** | Chosen. One that ignores two, and has answered something since the trace's silence began, is no witness. The trace goes on without it, and so comes to the pings |

A router in a hole answers nothing, so it stays a witness and costs no test. One that has replies to spare stays a witness too, so a filter on one destination is still seen. After 16 replies in a few seconds it is not even asked.

| 100 s with no fault, 132 paths, 30 of them on 10 s | Times that a listed path went dark, before | After | The outage that follows pages, before; after |
|---|---|---|---|
| Probers of ICMP, four destinations by UDP | 9 (one run) | 0 in 5 runs | after 54 s; 18 to 21 s |
| Probers of UDP | 65, and an alert on 61 paths (one run) | 0 in 4 runs | the false alert was firing; 20 to 22 s |

The runs after are of the three versions below.

**Wrong guesses.** With 660 paths the false page did not show in five runs: the watch must come round often enough to take the replies. Only silent destinations went dark there, which is how their case was found.
The first version had no false darkness, and then missed the true outage in 2 runs of 2. Once the planner spared the routers and the prober knew of the host's ration, no witness was left, and every trace ended in a gap.
So the destination is now always the last witness, by pings. Their silence counts if it has answered one before, or if another address of the same short host does.

After the repair such a path could end in a gap, which reads as silence that goes on. So a ping ends an outage, but only one that had taken the pings too.

**What is left.** The alert can outlast the repair: by over a minute in 2 runs of 3, and before in 2 of 2. That is `alert-outlasts-rations`. Behind routers that are all short of replies, a filter on UDP alone is not seen, and nor is the loss of one address whose host ignores pings.
The test needs a reply that went to this prober. A ration that other sources use up is still `last-router-rations` and `rationing-host-goes-dark`.

## Whose reset it is

Only its TTL says. The rule was that a reset with the TTL of the last router's own replies is that router's. It was applied only to the SYNs that follow lost pings, and only over IPv4, whose raw sockets give the header.
It paged for a sound host whose router's replies came back one hop longer.

| Change | What it mends |
|---|---|
| The TTL of each destination's latest other reply is kept, in some 4 MB for 250,000 | A reset with that TTL is the host's, whatever the router's is |
| A trace by TCP applies the rule, after two pings if it is in doubt | A firewall's reset on a path that is tracked by TCP |
| A check takes a reset for silence if the port was open, or if a trace found such resets forged | The watch sees the block begin, and an event does not see it end |
| The hop limit is asked of IPv6 sockets | Both, over IPv6 |

A check does not doubt a closed port's reset whose TTL has changed: a large reroute changes thousands, and a firewall before a closed port blocks no traffic. A trace judges afresh each time, or a route that grew shorter would leave its host disbelieved for good.

No probe tells a firewall from a host that is as far away by the way back, and that has never answered anything but resets. That is taken for a firewall from the first trace on, so it is no change, unless the route was imported.

## A size over the prober's own MTU

Such paths had no probe at all. The packet now goes at the largest size that the host lets out, which is also the largest that the site's traffic has, and `status` says so. `trace --size` still fails, since it asked for that size.

The size is found by sending one byte less until the host takes it, and remembered for a minute. `IP_MTU` would give the path's MTU as routers have told it, and so hide the very fault that a size is there to find.
