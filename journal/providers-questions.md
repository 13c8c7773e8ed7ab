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

## A trial by an independent model

A model that had written none of this tried it on the FRR network, with only the manual and `--help`. It judged by traceroute and ping. Each thing was tried once, on 660 paths, so this says nothing of full size.
All was done on the command line. `GetImpact`, `GetSummary`, `/events` and seven views of the page were sampled, and agreed with it.

| Question | What was done | The answer |
|---|---|---|
| Is it ours? | A core router was drained; two core links, the customer's port and the peering were shut | The side and the neighbour were right in all five, mostly with "perhaps", and just the right rules fired. The peer's shutdown message was quoted |
| Destinations | FRR's dump and BMP, with a cap, traffic, and empty and cut files | Right. A silent target gave way to `.254`, and a counter at the border saw no packet to an excluded address. A million made-up prefixes took 10 s for three vantage points |
| Impact | A router, a port, a link and each neighbour | Counts and detours were traceroute's |
| The week | Three faults, and a link that failed three times for 15 s | Events and flaps were right. Each round was 4 to 8 s longer than its fault |
| A ticket | Traces to an answering, a silent, a refused and an excluded address | The first three were traceroute's, and the last was refused. An operator could not pause, nor a reader trace |
| Delay and loss | The peering went from 7 ms to what ping gave as 125 ms and 17% loss | "118 ms of added delay and 17% loss" on that link, paged after 60 s, with no event. It ended after the repair |
| The fleet | A prober was killed and wiped, and a copy of its token was tried while it ran | It was back in 16 s, and the copy was kept out. Both templates and the Python example worked, the templates against a mock |
| A lost server | Of three with no probers, one was wiped, one replaced, and then all restored | As the manual says |

**One outage paged nobody.** The last router dropped 32 prefixes. Their paths were stored as dark, but there was no event after 160 s.
[Cuts were counted](small-cuts.md) by the first hop that they lost, which here is each path's own destination. They are now counted by the router before it.
Of 40 stories of that kind, 11 passed before and all do now. On FRR the event then had just those 96 paths, and paged after 27 s. `host-rations` still makes no event, and six drawn scenarios scored the same with and without it.
A smaller share waits for its paths' turns. With 216 of 5,940 dropped, on a build that still sketched first routes, it paged after about two minutes and had 163 after six. It said then that up to 68 more might have moved.

Two sentences claimed too much, and were reworded.
`impact` of a detour said that its paths had never been seen off it, though they had just come from elsewhere.
A window's notice said that 20 paths "did not come back" when they had, and another fault 6 s after its end had put them in doubt. `PathsNotBack` still fires then; here it did for 26 s.

Three things were left as they are:

- A failure of the peer's only onward link read "perhaps at our border", since the peer withdrew all its routes. That no session went down could tell the two apart.
- The last router answers from an address of the peer's, so its event named the peer. The side, `beyond`, was right.
- While the border router rationed its refusals, the customer's 60 paths gained some 20 changes to `dark` a hop early. The event was right, but `impact` later put most of the break at that earlier hop.
