# Routers that traces do not show

## The problem

Most providers hide their core with MPLS. On FRR routers, with VXLAN over OSPF in its place, all 660 paths crossed `p1` unseen.

| | Release 0.4.0 | Before this work | With no topology | With one |
|---|---|---|---|---|
| `impact --hop p1` | 0 paths | Cannot tell | The same | 660, inferred |
| `paths --through p1` | Not tried | Empty, with no word | Empty, with a warning | 660, inferred |
| The link from `p1` to `br1` fails | No event | Not tried | Not tried | An event with all 660 after 6 to 7 s, at that link |
| `p1` drops everything | Perhaps at `pe2`, which 220 never cross | The headline doubted `pe2`, but the cause still named it, until the guess moved to `br1` | Cannot tell, or `br1` | Perhaps at `p1` after 15 to 16 s |

The figures are from `tunnel-unmapped`, `tunnel` and `tunnel-bgpls` in `incidents/`, one run each. The last two fail the link twice.

## A cause that the pool cannot know

The pool has only traces. It cannot know that two last hops are two routers, since one router answers from each of its ports.

| Option | Verdict |
|---|---|
| Give the pool the inventory and the topology | Its decisions would depend on tables that the simulator's scores do not have. Not built |
| Correct the cause as each answer is made | That was done for headlines. It needs a sample of the paths, which `report`, exports and windows do not all read |
| **The catalog's leader logs a placing beside the event** | Chosen. Every reader gets it from `RoundOf`. The pool's own guess stays, so the placing can be withdrawn |

## An event with nothing to probe

A path that moves inside a tunnel shows the same hops. An ordinary event would doubt its route, spend probes on a proof that cannot come, and close when checks find the old hop, which is at once.

| Option | Verdict |
|---|---|
| A site of a new kind in the planner | Every part would need a case for it. Not built |
| No ledger: work out the paths from the history when asked | Counts, rankings, streams and alerts all read ledgers. Not built |
| **An event that no pool or planner sees, with a ledger that bears on no route** | Chosen. It takes an ID from the pool, and each shard lists its paths once |

Which paths it has goes by **steps**: two hops that answer in a row. The shards count the steps that end at the topology's routers, and shortest ways are found for those alone. The event carries its steps, so no shard needs the topology.

If the last router of a tunnel answers from its port, many failures do show. Those paths are left out of the topology's event, or one fault would page twice. Probes are sent to them at once, and their event gets the lost link as its cause.

A path with other equal-cost ways is `superseded`, and not reported: `inferred_changed` promises a chance of 0.95. So in a core that is all equal-cost, such an event reports no path and pages nobody.

## When a link has left

A link counts while both its routers list it. These do not make one leave:

| Case | Why not |
|---|---|
| A dump that is cut short | Each LSA says how long it is, IS-IS counts its LSPs, and no router may name a neighbour that the dump lacks. A test cuts real dumps at every line and every seventh byte |
| A dump with a garbled line | It is refused. At first an unknown line was passed over, and one mark of a pager made a false event of 660 paths. A line that is wholly lost from an IS-IS dump still cannot be noticed |
| A dump that lacks an area | An OSPF dump is refused, since the topology keeps its areas. Elsewhere a missing router counts as dead only if all its neighbours are there. That alone paged 660 paths for an area of one router. Refusing a border router that shows one area would bar networks in which no router has all; ignoring missing routers would miss one that flushes its LSAs |
| A session that ends | It withdraws nothing |
| A session's first table, or the next after one was refused | A speaker may still be filling it, so a link must stay away for 30 s. Ignoring such tables missed a failure during a restart, and believing the second paged for a reflector's refill |
| A reflector that loses its own source | Under half the links are refused, unless all that went were one router's |
| A new designated router | A LAN is stored as a link for each pair of its routers |
| Traffic engineering is switched on or off, and addresses come or go | Only a fall in the number of links between two routers counts |
| The next load after the topology went stale | At first what it lacked was forgotten. It is now [taken as a first table](bugs/link-lost-while-stale.md) |

## What was real in the tests

| Part | Real | Not real |
|---|---|---|
| OSPF dumps | FRR 8.4.4's, stored and live: parallel links, a LAN, a failed link, a drained router and a dead one. Two areas, live and once, cut between them and from a router of one | Other versions, a real fault in a second area, unnumbered links |
| IS-IS dumps | FRR 8.4.4's, stored, of the same network, with and without traffic engineering | Two levels, narrow metrics, purges. No incident loads one |
| BGP-LS | gobgpd 4.12.0 held the session and made every byte: live in `tunnel-bgpls`, and recorded for the tests, which also damage those bytes | Its links were typed in, since FRR 8.4 cannot export them. It shares its codec with ours. No router's own BGP-LS has been read |
| The tunnel | VXLAN | MPLS, which the kernel lacked. An exit that answers from its port was tested only on the servers' toy network |

## In the simulator

Its provider forwards by code of its own, so it can judge the inference. On 60,000 paths of both IP versions, packets crossed 114,522 of its routers unseen. The topology named every one, and 7,726 more as equal-cost choices. All 106,784 that it was sure of had been crossed. That is a test in `lab/network`.

[A patch](hidden-cores/in-eval.patch) gives `eval` the provider's topology under `feeds`, up to 5 s late, and runs the servers' own work on it. It is **not merged**. These runs are of [one scenario](hidden-cores/link-down.yaml) with `--shards 2`, seeds 1 to 6, and 12 vantage points. Many of their faults lie outside the provider, where nothing can change.

| Fault | Seeds whose reach changed | Reach before and after, s | False events by the scorer |
|---|---|---|---|
| A link, with every core hidden | 1 of 6 | 24 and 12.5, with four events in place of two | 0 |
| A router, likewise | 2 of 6 | Never and 36; 54 and 61 | 2, of 3 and 4 paths |
| A black hole, likewise | 0 of 6 | | 0 |
| A link, with the usual share of hidden cores | 1 of 6 | 23.5 and 23 | 0 |

The scorer's truth is what traces show, so a path that moves unseen has not moved, and the topology's event is false. Stale imports are not the cause: both came again with none. That those seven paths crossed the dead router was not checked one by one.
The scorer needs a truth for hidden moves before the feeds can have the topology. The gain is small where exits answer from their ports, as the simulator's do: probes see nearly all such failures.

## Wrong guesses

- `show isis database detail` seemed enough. It names LSPs by hostnames cut to 14 bytes, and neighbours by system ID, so it needs `show isis hostname` too.
- A router's event first stayed open while any of its links was gone. One dead port after a reboot then hid every later failure there. Now it closes when the router is back, and the links that are still gone are judged afresh.
- A black hole was first placed by the present topology. Once OSPF had dropped the dead link, that blamed the sound detour. It now goes by the links of the event's time.
- An event first stayed open while its topology was stale, so its alert fired on after the repair. It now settles as `repair_unseen`. Doing so at once would end events whenever the servers had been down, so the leader waits three minutes from its own first look. That has not run on routers.
- The topology and its time were logged in one entry, by a guard. A server replaces the guard of every entry, so loads were acknowledged and stored nothing. Only the tests on whole servers saw that.

## What is left

- A change of metric moves hidden paths, and `impact` follows it, but it opens no event.
- Traffic-engineered tunnels are not modelled. [Areas and levels](areas-and-topologies.md) since are, and [lost links are weighed together](hidden-detours.md). Only a visible hop can contradict the inference.
- A router whose links leave over 4 s apart is several events.
- If a link drops everything for a while before the IGP notices, its own event lacks the paths that are stored as dark, and calls some others unreachable: 538 of 660 were listed, and 88 called so, in one run, and 492 in another. The outage's event has them all. This is `hidden-link-lacks-dark-paths`, whose test shows only the lack. A fix would count steps and list paths by their routes before the break.
- An event that ended with a stale topology does not open again when that returns with the link still gone. `topology` lists the link.
- A fault that shows on some paths and not on others is two events with one cause (`hidden-fault-two-events`).
- At the limits, drawing the map and finding 10,000 ways from 500 routers takes 2 s, once for each topology and server. Nothing was run with 100 million paths.
- If a lost link makes paths leave the network by another router, they are in the topology's event and in one that probes find.
- `paths --event --through` goes by visible hops alone.
