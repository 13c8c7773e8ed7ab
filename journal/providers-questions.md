# A provider's questions: is it ours, what will this work move, how was the week

Tried as a transit provider would, Changewatch found moved paths quickly and could answer none of these. All three answers are worked out
when asked, from routes, events and three tables that operators load. So the planner knows nothing of them, and no log entry changed.
All times are from two cores of an AMD EPYC.

## Whose router is it?

An address's origin is wrong for one end of every link between two networks. The order chosen is: what the operator says of the address,
then the inventory, then the origin. Where only the next hop can tell, the answer says "perhaps".
A change in the routes to a distant AS that shows inside our network is `unknown`, since a withdrawal and our own filter look alike.
An alert rule matches `unknown`: a needless page costs less than a missed one.

On the FRR network five faults were played: a core link, the peering session, the customer's port, the peer's far link and the link behind that.
All five were put on the right side, and with the right neighbour. All five said "perhaps", since none of their causes was sure.

Routers' messages were at first matched to every suspect of an unsure cause. The peering's event then quoted the core link's OSPF messages of a minute before,
since the hop before a fault is always a suspect. Now only the cause's own link counts.

## Impact

**A wrong guess: that a break in a path's history shows that a place has no detour.** After the customer's outage, `impact` of the healthy core link said that
44 of its 660 paths had had none. The border router had rationed its refusals, so their traces ended one hop early. Now only an event whose cause is at the place can say "cut off",
and the answer is 660 of 660 rerouted.

| `BenchmarkImpact`: 40 vantage points, labels on all 250,000 destinations, one core for long answers | Hops, 3.4 million paths | A neighbour, 3.2 million |
|---|---|---|
| Each shard reads its destinations' weights, origins and labels (the cores were shared; 7.7 s of CPU for both) | 5.4 s | 4.6 s |
| The shards of one answer share what they read | 1.4 s | 2.0 s |

Finding the paths was never the cost: 85% of the time went to the same lookups in the catalog, made once by each shard. The target of a second was not met on one core.
The shared lookups are serial, and the rest spreads over half of a server's cores. That has not been measured.

## Destinations from BGP

Two obvious designs would have removed the evidence of an outage. Dropping a withdrawn prefix removes just the paths that are dark, which closes their alert, so it stays for a day.
Replacing a silent address loses its routes at every vantage point for an address that may be as silent, so the next is tried beside it, for a hundredth of the prefixes at a time.

A made-up table of a million prefixes, capped at 250,000, for 400 vantage points with no routes, on one server: 14.6 s, and 14.8 s for a second sync that changed nothing.
Listing all 250,000 took 9.7 s. The server peaked at 1.3 GiB.

## The report's speed

`BenchmarkSummary` in `internal/lab/eval` has 49 rounds of 2,000 to 4,000 paths. On two shared cores the first report took 5.1 s, and the next 2 ms.
It read every sampled path's history for round trips that it never shows. Without them it takes 2.5 s, with the same totals; in that run the old way, by label, took 8.5 s.
So a week of 1,000 such rounds should take about a minute. That was not run, nor was any of it on a real disk. The client asks again for three minutes.

In a browser, `impact` listed one detour once for each port by which paths had come to the same router. A report by neighbour that was refused hid the choice of grouping.
