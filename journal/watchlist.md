# The watchlist

## The problem

A customer had weight 1,000, and it bought no more watching. With 45,000 destinations and 54 probes a second, a minute checked 157 of 2,160 heavy paths and 150 of 2,160 ordinary ones.
One of their paths could be down for hours before its turn came. If it only moved, it then made no event, since an event needs eight paths.

## Where it is set

| Option | Verdict |
|---|---|
| A column `interval` in the list of destinations | A sync writes the label `customer` itself, so its destinations could have none. And a column `port` or `protocol` in somebody's list would change their probes at an upgrade |
| A section of each server's configuration | Servers can disagree, and no API could set it |
| **A table by label or prefix, in the catalog** | Chosen. It is loaded like the inventory, and follows the labels as they change |

## What a check is

| Option | Probes | Verdict |
|---|---|---|
| One probe at the route's end | 1 | It sees an outage and a longer route, and misses every other move |
| That, and a trace every fourth time | 6 | Three times as many paths fit, but there are two promises to explain, and a mismatch needs a follow-up of its own. Not built |
| **A trace** | 20 reserved | Chosen. It is what the customer is told, and triage takes its change like any other trace's |

The price is that only 135 destinations fit on 30 s at 300 probes a second.

## How it is reserved

The traces are turns of the watch, which a prober serves before the rest of the watch. Every other order carries a `Yield`, which a prober has heeded since discovery needed it.
So the prober did not change, and one of 0.4.0 keeps the intervals too. `Yield` stops at a half, of which the watch has always had a fifth: hence 30%.
As requests they would have gone first without any of that, but requests are logged as somebody's errand.
At first they carried the shared first hops and rationed routers, as other traces do. The tester then found moves in the core unseen after 90 s, on routes that read current. So they ask the first hops. Asking the rationed routers too used up their replies, and paged falsely on a calm network in 3 runs of 3. With `udp` that still happened, until the prober [tested its witnesses](silent-witnesses.md).

Each vantage point goes round the paths of one interval in 85% of it. That takes a cursor for each interval, where a heap of due times would take 100 MB at the limit, and have no bound once a label outgrew the budget.
A path's slot follows from the clock and its vantage point's name, so nothing is stored, and a new leader goes back ten seconds for orders that were lost.

The first version counted credit, and a new leader began at the path that had waited longest. An event's own traces hid where that was, and a path waited 30 s on a 20 s interval.
It also began all vantage points at the same destination, whose last routers then had 400 traces in one second.

What does not fit is refused when it is loaded. A lower budget is a brake and must always work, and a sync must not fail for a label's growth, so from then on the intervals stretch and `status` says so.

## One path as an event

The alternative was a new kind of alert, with its own closing, hold and failover. An event has all that already. So if no event has taken a listed path's change after 6 s, the path is asked again, and sighted as if a hint had led to it.
If the roll call finds nothing wider, the site is that one path. The sighting is repeated until the change is ruled on, since the pool may have had no room for it.

It took three tries. The counts are of 75 s with 400 vantage points, 20,000 destinations and 50,000 listed paths (seed 2, one run each), where a run with no list has no false event.

| Version | Events on listed destinations | False by the scorer | What was wrong |
|---|---|---|---|
| Any change from a probed route is sighted so at once | 57 | 3 | A balancer's other way was an event whenever the roll call had, rightly, found nothing |
| It waits, and is asked ten times | 55 | 1 | Nearly all were stale imports, which the scorer lets pass. A first trace that lacks the stale hop makes the route count as probed, and the second corrects it |
| **The path's own traces must have heard a hop that it left** | Not run at this size | | A new leader has to take that on trust for one interval |

### A break during a reroute

A path that an open event reported was never sighted alone, since it goes on changing while routers converge. So a listed path that went dark on a detour had no event.
Now its break is sighted once it has lasted `term.Converging`, at triage's next look, which is after 45 s. The pool allows for that wait, or it would drop the sighting as old.
Sighting it at once showed it sooner, but has no guard against a path that is dark only while routers converge. A break of 35 s now makes no event, and a lasting one does (8 seeds, in stories only).
The wait is in a leader's memory, so an election loses it. So does the reroute's undo, for a reason that was not traced. Both are [mended](bugs/listed-break-in-reroute.md) since.

## Other packets

Probers of ICMP missed a filter on port 443. A second prober of TCP found it, but doubled the host's packets and made every path twice. None noticed the loss of all packets over 1,400 bytes.

| Option | Verdict |
|---|---|
| Keep the path's pings, and add a check of its end by the other packets | Its route would be another flow's, so the check's silence could not be placed. It needs a second state for each path |
| Send the probers the table, with their policy | A label can have 250,000 destinations |
| **The leader writes the shape on each order as it leaves** | Chosen. The planner does not know of it, and the prober remembers it only for its own tests |

Such flows come from 256 source ports that depend on the prober's own protocol, so that one filter on the TCP socket passes them all, and a second prober on the host none.
A SYN takes no size: many hosts and firewalls drop one that has data, and a reset acknowledges the data too, which would hide the probe's number.
Linux remembers a router's "fragmentation needed", and would then refuse every TTL of the path itself, so the socket is told to ignore that.
IPv6's "packet too big" was at first [not read](bugs/packet-too-big-was-silence.md).

A trace with other packets to a tracked destination must not become its route. One-off results used to be logged, and passed over because their paths were unknown. The leader now takes them out first.

## Measured

On FRR, among 54,000 paths at 54 probes a second, with 63 listed and the server killed once: none was overdue 35 s later. One path's move paged after 18 s, and one dark path after 22 s, on a 10 s interval with `wait: 5s` (one run).

`core-link.yaml` at full size (seed 2, one run), with 125 destinations on 30 s, which is 50,000 paths and 28% of each budget. [The patch](watchlist-eval.patch) lists them and counts their traces.
Every 30 s window, taken each second, had a trace of all 50,000, and the longest gap was 27.7 s. The event had 99.8% of its 2.8 million paths after 5 s.

| One run each | No list (171a2dcd) | With it (171a2dcd) | With it, 06:12 on a later main |
|---|---|---|---|
| Reach, s | 3.0 | 4.5 | 2.5 |
| `false_events` | 1 | 6 | 1 |
| `false_changed` | 23 | 26 | 1 |
| `icmp_dropped` | 376,162 | 638,799 | 597,303 |
| `max_probes_per_router` | 2,309 | 2,476 | 2,005 |

The last still asked rationed routers, kept every window too, and has no run without the list beside it. **Its share of right routes fell from 0.98 at 90 s to 0.65 at 120 s and 0.17 at 180 s,** by wrong predictions. Whether the list or other changes did that is not known.
