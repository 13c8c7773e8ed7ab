# BGP as a source of the search

Probes find a change of policy worst: a new peering moves a few origins at each of hundreds of hops, and a shift of prefixes follows no pattern that a sample could teach.
A study of bounds had found that the Loc-RIB of each vantage point's first router names 94% to 98% of such an event's paths. BMP was already read, but only into
[hints](router-feeds.md): 100 a second through the catalog's log, each traced from every vantage point. A depeering is hundreds of thousands of updates, so they gave way to a sample of eight.

## How updates reach a planner

| Option | Why not |
|---|---|
| Through the catalog's log, in batches | Every server would store and apply what one shard needs for seconds |
| The server that hears a router pushes to the shards | It must know who leads, and which vantage points a router serves, which only a shard's routes show. What it sends during an election is lost |
| **Each leader fetches from every server** | Chosen. A leader asks only for the routers on its own routes, a server keeps three minutes of each router's changes, and a new leader simply starts from the first |

With no router connected, each leader asks each server once in 5 s.

An update says only where a route now goes. The old way could be read from the stored trace, but then a table that is sent again, a changed community and a trace that maps badly to ASes all look like changes.
So a server keeps each router's last way, in six bytes a route, and a first sight of a prefix is no change. That is why a reset or a first table moves nothing.

## What the simulator's routers say

A router's route is its best path by what it knows at the time, chosen for no source in particular. So packets that a router steers by their source do not follow it, and
it speaks when it has switched itself, which may be many seconds before the routers beyond it have. Both turned out to matter. `eval` puts the updates straight into the server's tables.
`bench` encodes them with GoBGP and sends them to the real listener, after whole tables, and a test holds the two to the same moves.

FRR 8.4 has no Loc-RIB, so each neighbour's routes after policy are kept too. Against the real daemon every AS path began with the router's own AS, which made a border of an AS with itself. That AS is now dropped.

## From updates to answers

Updates open no event and place no site. They choose what is traced, and they add paths to an event that traces have made. The other way, a kind of event or site that rests on BGP alone,
would need its own undo, merging and proofs, and a wrong feed could page.

Each row adds to the one before. *Crowded* is `bad-day` with a router's failure too, at 30 vantage points, 30,000 destinations and 36 probes a second, on seeds 1 to 8, which were also used for tuning.
The rest of the planner changed between rows, and two runs that differ only in their random stream differ by about three events, so only the larger steps show anything by themselves.

| Step | Reached, of 48 | Median `reach_s` | New peerings, of 8 | Duplicates |
|---|---|---|---|---|
| No feeds, at the start and near the end | 28; 29 | 66; 65 | 2; 2 | 27; 21 |
| Named paths go to the event that took their traces, and routers' silence overrules the sites | 34 | 58 | 5 | 29 |
| A path that has lost two links goes to the more forsaken, and proves nothing for the other | 31 | 44 | 5 | 28 |
| A root goes to the event that has it as a key | 34 | 36 | 8 | 23 |
| *Rejected:* every such trace counts as hinted | 35 | 45 | 6 | 42 |
| Each burst needs its own samples, and ripples go by destination | 33 | 50 | 7 | 20 |
| Samples are urgent | 35 | 47 | 7 | 27 |
| Ripples go by origin | 33 | 47 | 7 | 21 |
| The largest unexplained root is traced first, and counts as hinted once it is overdue | 36 | 34 | 7 | 23 |
| A small event owns the root that it is a corner of | 33 | 44 | 6 | 23 |

What went wrong on the way:

- **Taking traces is weak evidence.** A failed link's site takes the trace of any path that crossed it, whatever else has moved that path, and so came to own a depeering: its precision fell to 0.94. Keys rest on all shards' traces, and decide first now.
- **Old samples vouched for new lies.** In a test, routers name a quarter of their tables as having joined a real new peering, 25 s after it. Its samples stood for them, and precision was 0.39. Hence a sample for each burst.
- **Stays while routers converge.** Seven seconds into a depeering, about a third of the sampled paths were still in place though their routers had spoken. Such stays still held a shift up after 24 s. They are now forgotten once one of them has moved.
- **Samples starved.** As a lane they got a thirteenth of what the sites' backlog left: 15 checks in a minute for 5,868 paths.
- **A trace that shows some other change**, such as a balancer's, confirmed its word. That is the likely cause of two paths in eight runs that were served as `changed` and had never moved. It must now have left the old way and changed a border, and the same seeds then had none.
- **A roll call may find one origin only.** The event then stayed at 18 of 5,800 paths, since it had taken few of the root's traces.
