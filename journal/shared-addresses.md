# Addresses that many routers share

**The problem.** Linux answers from 192.0.0.8 when it routes IPv4 over IPv6 next hops (RFC 7600). Six such routers in a row, or three at even steps, were stored as a loop, and a reroute over them paged as 300 unreachable paths.
Less visibly, that address is one hop of the index, so unrelated faults can share a site.

| Option | Why or why not |
|---|---|
| Count it as local to a vantage point | It is many routers for one vantage point too. And shards and stored detours go by `Addr.Local`, so replicas of two releases would differ |
| Store it as silence, where traces and imports come in | Built, and taken out again: see below |
| Give each such hop a name made from the last named hop before it | Sites would be exact. But a check does not know the hop before, so shards would have to match replies loosely, and every answer would have to turn the names back |
| **Keep the address, and let no loop rest on it** | Chosen |

A loop that rests on one recurring address is now put to the test by a packet with the highest TTL. If that arrives it is no loop, which also covers addresses that no list has, such as one private loopback on every router.
For a listed address it must expire. That costs one probe for most such traces. A lap of two addresses is not asked, so the usual loop costs nothing more. A known route with a listed address is always traced whole, since a reply from it does not say where on the route it is.

## Sites

On the real programs with a mock network, 1,500 paths crossed three unrelated pairs of such routers. The paths of one pair were rerouted, and 20 s later those of another. Each cell is one run.

| A roll call's cells | A detour of as many hops | One hop longer |
|---|---|---|
| At the shared address, as before (2,400 paths) | Not run | One event for both |
| The same, but the address is no mark | Three or more events, with part of the paths | One event, with only the first fault's paths |
| `Zone.Left` passes over it, to the hop at which the routes join | No event | Two events of 500 |
| **Past the hop before it, and it is no mark** | Two events of 500 | Two events of 500 |

**What is left.** The index still has the address, so `impact --hop 192.0.0.8` lists every path that shows it. A black hole just behind such a router has no other hop to go by: two of them made two events of 500, both "perhaps at router 192.0.0.8". `locate` now takes that address for silence, and puts such a hole after the last hop that has its own. Its site is still at the shared address.

## What failed

Silence looked like the fix in one place, since everything after the prober knows silence. It passed the script that had shown the false loop, and its own tests.
On the real programs, 60 paths then moved from two named routers onto two nameless ones, and in another run onto six. Neither made an event in 50 s, and the old routes stayed current: a check that draws silence tells nothing.
That a hop has no name is evidence, even though it is no identity. With the address kept, both runs made one event of all 60.
The list also had all of 192.88.99.0/24, of which only the first address is shared. That hid the first hops of a test network, and changed the count of addresses in a published data set.
