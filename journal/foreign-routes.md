# Foreign routes into customers' prefixes

On FRR routers, the transit announced halves of 20 customer prefixes and answered for them. The hops looked the same, so nothing was raised in 100 s,
and `impact` still put all 60 paths on the customer's link. The border router had said it by BMP at once, and the server used that only as a hint.
The incident `hijack` now plays this. Its alert opened 6 and 9 s after the announcement in two runs, with `wait: 5s`, and `impact` went from 0 and 60 paths to 180 and 0.

## Asking for a state, and not passing on updates

Each server keeps the last two ASes of its routers' paths, where it kept the origin. Every 5 s the catalog's leader sends all servers the customers' prefixes, and gets back the routes that are not as usual.
An update that is lost in a failover would be a missed hijack or an alert that never closes. A state can be asked for again, so a leader needs to remember nothing.
A survey of a million prefixes holds a server's table for 0.3 s on a busy machine (`BenchmarkSurveyOfAFullTable`). An index by prefix would spare that, and was not tried. A cluster with no BMP never reads its customers.

The whole path would show a leak whose ends are both right. It needs a number for each peer and prefix, where a further full table now costs a bit a route.

## What is expected

| Option | Why not, or why |
|---|---|
| Whatever the first table has | A restart in a hijack makes it normal, and a second router's first table is all news |
| Only what the operator lists | Every customer with two providers alerts until then |
| The `origins` table, and upstreams that have carried a prefix in it | Taken. Operators keep that table already |

A known prefix by a new upstream is what a Loc-RIB shows when a customer's session with us resets. So it alerts only where upstreams are listed, and a hijacker who forges the origin on the prefix itself is otherwise missed, with any more specifics sent along.
Upstreams are stored for 30 days, since the route that shows one may be hidden, or at a router that is away. One that an alert names is not learnt.

A sync would put a hijack into `origins`, and so close its alert. It therefore makes a survey of its own, and leaves those prefixes as they were. A hijack that is there before the first origins are loaded from the same table is not seen.

FRR 8.4 puts its own AS before each path that it sends after policy. The first run on routers said "from AS64520 through AS64500", which no test with our own encoder had shown.

## No false all-clear

A missing route proves nothing while its router is away or still sending. So each kept route names a feed that had it, and only that feed, whole and a minute old, can start the hold.
A peer that is down has truly lost its routes, but a reset would then page twice. Shutting the peer is also the cure, so that waits 10 minutes, and not a day.

It is an ordinary alert with no event, like that of a silent vantage point. A notice of a new kind would have been dropped by every template that pages from `.alert`.
A leak of 100,001 prefixes from 5,000 origins is one notice of under 12 KiB, and 64 targets.

## Targets

- A target is a bare address. Listed as a prefix, it would push the customer's own target out for good, with its history.
- Alerts are a fourth source of wants, so they remove only what they added. One entry changes the destinations and their record.
- It goes with its route, before the hold. The hijacker may have answered where the customer does not, and that would page as an outage. By reading, some 5 s remain in which a trace can find it so.
- A hop that is the destination belongs to its origin, so a new target alone left `impact` wrong. Changing `origins` would take those paths out of the customer's `as` rules. Only the owners by which borders are found are changed, for accepted more specifics, and for 8 of the customer's destinations in each.

## An endless feed

All routers shared one limit of 3 million prefixes, and whoever spoke after it was reached lost their routes. One prefix with ever new origins had no limit at all, and each update read them all.
The router that holds the most now gives way. In a survey each router has 131,072 routes at most, and one that is cut short gives no all-clear.

## Each victim, and each rule

Testers showed five ways in which a victim heard nothing. The alert had one list of five customers, one count of prefixes, and rules that only ever began. News was a change in those.
Now a look finds who is harmed under which rule, by which feed, and keeps a route as the witness of each. A rule fires while a kept route holds it. A route is untold until a notice has listed it.

| Option | Why not, or why |
|---|---|
| An alert for each victim | A leak would page once for each customer |
| A stray for each route and victim | 100,000 routes into an aggregate of 10,000 customers are a billion. Routes share a list of victims, and a rule reads each list once |
| Keep 64 routes, and judge the rest by what is seen now | The 65th victim would be cleared as soon as its router was away |
| Witnesses past the 64, up to 512, and then one for each rule and feed | Taken. 200 victims of one route are told in four notices, 15 s apart |

Only the choice that was taken was built. A victim past the 512th is in no notice, though its own rule fires and ends rightly.
`TestEachVictimIsToldAndClearedInRandomStories` plays eight customers in two prefixes, three sessions, six strangers and failovers.

A feed is now one table: its router and peer, its IP version, its side of the policy, and the router's name. "The router is here and the peer is not" passed for a peer that is down, which is false with two sessions.
It now takes a Peer Down, or a session that began after the route was seen and is not for the other IP version alone. A router that changes its name while it is away costs ten minutes in place of the hold.

A target had its customer's labels, and each reader had to remember to leave it out. Two did. It now has other labels, so a reader has to ask for it, as `impact` does.
It still counts in the total of an event that it joins, and in answers by `prefix` other than coverage and outages.
