# A prober that has no planner

## The problem, and how we knew

A prober holds a second of the watch's orders. When its leader died, or a new leader's planner was cold, it then sent nothing for 3 to 15 s,
although its lease ran for 8. A change in that time was dated late, and a short one missed.

## Options

| Option | Verdict |
|---|---|
| Hold 8 s of the watch's orders | Not built. During an event the watch has a fifth of the budget, so most would expire unused, after the planner had drawn and booked them. Without a leader they would leave at five times the booked rate |
| Repeat the last 8 s of checks | Not built. It keeps each router's rate exactly, but it is the very repeat of probes at a failover that the product is meant to avoid |
| Let the prober choose paths and TTLs | Not built. It has no routes, so it would ask silent hops, and the first routers far too often |
| **Set aside one in eight of the watch's orders, until there are 8 s of budget** | Chosen. The planner keeps no state for such an order, so it needed no change. Each has its own id, and is carried out once |

The reserve leaves at the rate at which the watch was last ordered. It is a thin sample of the same draws, so routers get about what was booked for them.

- **A lack of orders is no signal.** A planner gives none when the cap on routers is reached. So the leader says when its planner has stalled.
- **An old order may be for a removed destination.** Each reply carries the number of the list's latest edit, and a new one empties the reserve.
- **It must run out.** A prober that went on for ever would hide a dead planner from `status`, and its routes would pass for watched.

## What it gains and costs

In virtual time, a prober that was ordered 50 checks a second sends 180 to 220 in the four seconds after its first without a planner, and none without the reserve.
It finds no event sooner than the new leader can read the results, and we have not measured a gain in `reach_s`.

It also shortens `longest_pause_s` without any planner being quicker, so `bench` now gives `longest_unplanned_s` beside that.

The reserve takes about 150 KB at 300 probes a second. A watch that the cap holds back loses an eighth while it fills. A list that is edited every few seconds keeps it nearly empty.
