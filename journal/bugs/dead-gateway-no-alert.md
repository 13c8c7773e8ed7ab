# A dead gateway raised no alert

**Found by.** An independent model, on FRR routers.

**How it showed.** A site's gateway answered nothing, not even at its own address. Its routes ceased to be current, and `status` named the problem. No event came, so no rule matched.

**Cause.** The prober takes total silence for [its own deafness](../not-looking.md), and keeps no trace. The shard would not take one either: a trace that heard no hop [is no route](k091-route-of-no-hops.md).

**Fix.** The leader asks the shards every 5 s which vantage points are heard and measuring. One that has not been for a minute of unbroken looks is judged as if all its paths were unreachable. It begins at cluster version 2.

| Option | Why not |
|---|---|
| An event, on the proof of an unanswered ARP request | Shards would store routes of no hops. It covers only probers that reach their servers by another link: most share the gateway, and just fall silent |
| A new kind of notice and rule | Templates and webhooks that are in use would drop it, so it would still page nobody |
| Every rule on unreachable paths | Each customer's team would be told of an outage whenever a prober crashed |
| **An ordinary alert with no event, under the rules that name no destinations** | |

**Tests.** `TestASiteWhoseGatewayIsDeadPagesOnceUntilItIsBack` and the others in `unheard_test.go`. They replace a test that expected an event.

**Cost.** A prober that is down for over a minute pages too, since nothing tells the two apart. A receiver that fetches the event of each alert's id finds none for these. Someone who has only rules on customers is not paged.

**What the first fix got wrong.** An independent model found five faults in it, each of which now has a test. Sites that fell silent 25 s apart were never summed. A dead site that no rule counted held another's alert. A rule added later was not told. Every `min_weight` matched, and the old PagerDuty guess made it a warning. And planned work on the gateway paged: a window now excuses a site if it names the first hop of nearly all its routes.

**And the second.** Any hop that the routes shared excused the site, which hid a dead gateway during distant work. Sites were grouped by their rules, so a shared rule paged for each. And sites that each had an alert were not summed.

A prober that is restarted behind a dead gateway seems well for 11 s. That closed an alert with a short hold, and started the minute again. Under 25 s now does neither: `TestAProberThatIsRestartedBehindADeadGatewayPagesOnce`.
