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
