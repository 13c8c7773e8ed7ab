# Addresses that many routers share

**The problem.** Linux answers from 192.0.0.8 when it routes IPv4 over IPv6 next hops (RFC 7600). Six such routers in a row, or three at even steps, were stored as a loop, and a reroute over them paged as 300 unreachable paths.
Less visibly, that address was one hop of the index, so unrelated faults shared a site.

| Option | Why or why not |
|---|---|
| Leave the address out of the test for loops | One line, but it stays a site and a hop of the index, and each later reader of hops needs the same exception |
| Count it as local to a vantage point | It is many routers for one vantage point too. And shards and stored detours go by `Addr.Local`, so replicas of two releases would differ |
| **Store it as silence, where traces and imports come in** | Chosen. The tracer already had hops that answer without a name, and everything after it knows silence |

A refusal keeps its address, since a route's last hop cannot be silent and the refusal is the news.

Operators share other addresses too, such as one private loopback on every router. No list has those. So a loop that rests on one recurring address is put to the test: if a packet with the highest TTL arrives, it is no loop.
That costs one probe for most such traces. A lap of two addresses is not asked, so the usual loop costs nothing more.

**What it costs.** A black hole among such routers is placed at the last router that has a name, and a loop wholly among them reads `dark`. A detour of the same length within them is not seen, and was not before.
