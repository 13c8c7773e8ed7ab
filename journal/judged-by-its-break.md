# A dark path is judged by where it breaks

**The problem.** An alert asked which event reported a path, and took that event's word for everything: its place, its window, its alert.
Two rounds of fixes had added exceptions by time and by share (`bystander`: within 20 s, and under one in twenty), and claims by time. Each exception was the next bug.
A tester, a model, played 54 incidents on FRR routers, and 21 were answered wrongly. These came of this one cause:

| Bug | The rule behind it |
|---|---|
| [An outage during a reroute was silenced, or told as the reroute](bugs/outage-during-a-reroute.md) | "It began within 20 s" went by the last *trace* that got through, which may be days old |
| [A planned reboot paged](bugs/planned-reboot-pages.md) | "Under one in twenty is cut off, so they are not the event's" |
| [Work at one customer hid another's outage](bugs/window-swallows-other-customer.md) | A window excused all of its event's paths |
| [One alert took unrelated outages](bugs/alert-claims-by-time.md) | A claim took any cut from the 30 s before its page |
| [A drain was charged with a standing outage](bugs/standing-outage-charged-to-reroute.md) | Breaks were compared by their last address |

## The design

`internal/alert/fault` is the one owner. Pages, windows, descriptions and reports ask it.

A **break** is a trace set against the path's whole usual route. Addresses are one router's if the inventory says so, or if they come just before the same hop.

| The trace | The fault is |
|---|---|
| Is refused by a filter, or as too large | At that router |
| Is refused otherwise, loops, or is silent from the first hop | Anywhere ahead, since a lost route is missed by the first router that looks for it |
| Falls silent later | At the last router, or on the link out of it |

A **place** is a round's cause, with what 64 of its paths did: the hops that they left, and those that they still get to by new ways. It gives one of four verdicts.

| Verdict | When | Then |
|---|---|---|
| Elsewhere | The trace gets past the place. Or other paths get round it to a router further on this path. Or the route is lost towards another network | The path goes by its own break, with its own alert |
| Here | The place is on the part of the route that is lost | The event speaks for it, and its window excuses it |
| Beside | The router before the place refuses it as the others go round | The event may tell of it. If the event is silenced, the path pages by itself |
| Perhaps | Traces cannot tell | The event tells of it. A window excuses it only if it names a part of the route that is lost |

The two errors differ in cost. Taking a path from its event wrongly gives a second page, and excusing it wrongly gives none. So both need evidence, and "perhaps" does neither.

Time is left only as evidence of cause. A fault cannot have cut off a path that was dark long before it, or that got through well after it began. And a trace from before the others found their way round may only have been waiting for it, so a later one is asked for.

An alert's **claim** names links by their far ends, and routers by the inventory. A refusal for want of a route names no link, since one router refuses for every customer. It goes by the network whose routes are lost.

## Options

| Option | Outcome |
|---|---|
| Only "the trace gets past the cause's far end", on top of `bystander` | It mends two known issues. By reading, it leaves the reboot, the second customer, and any lost route, which gets past nothing |
| The cause alone, with no sample of paths | Rejected on paper. A lost route stops before a drained link just as it does before a dead router. Only the other paths' way round tells those apart |
| Take every path from its event unless the verdict is "here" | Rejected on paper. A guess that is a hop early, or replies lost on the way back, would page once for each last hop |
| A lost route is the same outage whenever its destinations are the same | Built. Three older stories then lost their second page. A second event now joins the claim only if it blames the same place |
| A refusal before a drained link is always elsewhere | Built. Three older stories lost their event's name, and one paged 10 s later. Hence "beside" |
| Count a round's path as rerouted unless its new route is shorter than its old | Built. An outage that a second event inherited passed for a reroute, and paged twice |

`TestEachFaultPagesOnceAtItsOwnPlaceWhateverGoesOnBesideIt` draws 80 stories. It found two more faults in the first version: refusals of two customers added up at their router though the event was known to be at only one, and a window on an unlisted address excused the lost routes of that router's customers.

## Against the judge of pages

[The judge](../internal/lab/paging) then played its first 60 stories. Four missed a page, and each was an event with two causes, in which most paths were cut off by the second.

| Wrong guess | Now |
|---|---|
| A round is a reroute if most of its paths get through | One traced way round its cause is enough |
| A trace that passes a guessed place may still be its doing | It is elsewhere, unless the guess explains under half of the round's paths |
| A round's suspects are all rivals for its place | The hops that paths went round replace them, since the suspects may be the second cause's |
| A path that turns off before its break has a way round | Not if it stops at the cause's router. That took a black hole's own minutes from it |
| A window on the link out of the refusing router excuses a lost route | Only if that link leads into the destination's network. A drain that had not begun would have hidden every lost route |

## What it costs

- One more read of 64 paths for each event that has a path cut off: each 3 s while it is young, and then each 10 s. Descriptions and reports read them once for each such round. It was not measured at full size.
- A route that is refused just before a link in a window pages, if other paths get round that link. A static route over it would do that.
- Outages with no event that are found together at different routers page apart, unless they [vanish toward one router](bugs/small-fault-pages-by-link.md). They used to share a page.
- It made two bugs, since mended: [a window excused a gateway](bugs/window-excuses-gateway.md), and [a round kept a large outage elsewhere](bugs/reroute-keeps-large-outage.md).
