# Holding probes to the cap

## The problem

Each kind of work books its own probes at the routers that it expects. A new path has no route, so its trace was booked nowhere. With 200 vantage points discovering,
one router got 2,216 probes a second under a cap of 500. A large event's first seconds give 3,000.

## What was built

One ledger in each shard counts every reply by router. A new path is booked on the last route found, and its result moves the booking to those who answered. Discovery waits for room.

An even share of 500 is 31 probes a second for a shard, and one vantage point needs more than that at a router beside it. So shards report their busy routers twice a second,
and each takes a part in proportion to what it sends. A part grows by at most a half at a time, since all may want more at once.

The ledger was first built for [the planner that did not ship](going-on.md). There, each hop was booked for two probes and most had one, so traces got half of the cap: 1,200 paths took 56 s.
Having the result say which TTLs had a single probe, with the watch giving way, made that 48 s. Keeping 0.2 s of unspent allowance made it 36 s.

## Who waits

One run each of `eval`: 200 vantage points of one provider, 5,000 destinations, 20,000 routers, seed 5, the first 40 s of full traces.

| Waits for the ledger | Busiest router, probes a second | Paths known | Of those, right |
|---|---|---|---|
| Nobody | 2,216 | 5.4% | 82% |
| Discovery | 1,995 | 3.9% | 88% |
| **Discovery, and meanwhile the urgent checks** | **1,105** | **3.9%** | **87%** |
| All but the watch, always | 1,011 | 4.0% | 87% |

We had expected the second row to do. But new routes show balancers, and each is tested by bursts of urgent checks. We take the rest to be routers whose addresses are not yet
known to be one's: with 64 vantage points the busiest got 696, on two addresses that had about 330 each.

## A first try at holding events to it

[The patch](hop-cap/every-probe.patch), against f332d5ed, books every order where it is likeliest to land, and has all but the watch wait.

| | Without | With |
|---|---|---|
| 12 drawn runs of 30 vantage points: reached of 84; mean `verified_120`; false events | 51; 0.58; 1 | 50; 0.55; 2 |
| 64 vantage points, a cap of 250, a link of 100,000 paths: busiest router | 680 | 455 |
| 200 vantage points, a link of 150,000 paths: busiest router | 3,011 | 3,009 |
| The same: verified at the undo | 0.52 | 0.31 |

The peak comes in an event's first three seconds, from orders that were given before it or before any reply. The ledger took only a third off the excess of the first 27 s, and verifying paid for that.
With a cap of 20 or 30, roll calls also ran out of time, until urgent checks could borrow 28 probes.

## Holding events to it

At full size `bad-day.yaml` gave one router 2,400 to 4,950 probes in a second, and 1,500 to 2,200 for a minute on end. Counting each busy router's probes by the code that made them, and by the address that answered, showed four causes.

| Cause | At the busiest router of seed 65001 | Change |
|---|---|---|
| Bursts that test a swap went at once, from hundreds of sites | 2,570 a second | They wait for the cap |
| A moved path is answered by a router that its site had not foreseen, or by none | 1,500 of samples, 1,760 of verifying | Each event learns, for each distance from its sites, which routers its unforeseen probes end at. Its silences count as one router |
| A trace was booked at four hops, and a detour may meet the others further on | 1,600 | The same, for an event's traces |
| A detour's router has an address for each link, and the atlas knows none | Four addresses, each at the cap | Addresses that come before one hop in a trace are one router |

The ledger now counts every order and result, and not only during a discovery. The first try had booked one likeliest hop for each order. With a third of a site's probes at one router, that refuses a third of the attempts, and the next attempt goes at once.
A forecast refuses the order if *any* router that takes 4% of such probes is full, which is what closes the loop. It replaces the one throttle that each site had.

Roll calls, triage and the watch are counted and never wait for the ledger. They are what is left over the cap.

| One run each | Before | After |
|---|---|---|
| `bad-day.yaml` 65001, full size: busiest router | 4,950 | 1,490 |
| The same: seconds, of the first 98, in which a router had over 800 | 76 | 13 |
| The same: `verified_120` of the de-peering; of the peering | 0.93; 0.76 | **0.72; 0.31** |
| The same: `reach_s` of the link; of the de-peering | 4; 17 | 4.5; **20** |
| 100 vantage points and 50,000 destinations under a cap of 125: busiest router | 1,221 | 553 |
| The same: `reach_s` of the link | 6.5 | **9.5** |

In the third and fourth rows, and the last two, the run before has [the one queue](one-sample-each.md) too. All were before bursts from triage waited. On seed 62003, with them waiting, the busiest router had 1,707 in the first 99 s, half of it traces of the search for further sites.

That search now waits too. On seed 62002 at full size the busiest router then had 1,603 against 3,357, and some router had over 1,000 in 8 of 143 seconds. **The aim of 1,000 is not met.**
Those peaks are the search's traces and bursts, which go out from all shards in the second or two before the first of them is back. `verified_120` of the de-peering fell **from 0.86 to 0.40**, and its `reach_s` went from 7.5 to 10.5.
Without the site's throttle, 311,000 paths under a cap of 50 were verified to 0.06 at 40 s against 0.04, where the bound is 0.52. One full router still stops a whole distance, and aiming from the far end is not built.

## A forecast for each search

Tagging every probe with the code that made it showed who fills the busiest routers of `bad-day.yaml`, seed 66002, at full size. Mostly it was the search's traces of strays.
They shared one forecast with fifteen times as many looks, so no router of theirs came to 4% of the probes. Each event's traces and looks now have their own.
Bursts could book 2.5 s ahead, which was meant for roll calls during a discovery, and now 0.7 s. A moved path's check is booked at its old hop too.

| One run of `eval` each | Before | After |
|---|---|---|
| Busiest router in a whole second, before the undos | 1,982 | 1,296 |
| Seconds in which some router had over 1,000 | 33 | 16 |
| `max_probes_per_router` | 2,277 | **3,726** |

The worst second came as the peering was undone. Most of it was the verifying checks of small events, probably new ones whose forecasts were still empty. Those now count as one router's until eight have been answered, which has not been run at full size and has no test of its own.
**The aim of 1,000 is not met.** An event's first two seconds give about 1,200, of which half are triage's traces.

## Not chosen: holding back what would end at a refusing router

In `TestAnEventsFirstSecondsKeepToTheHopCap` a router that all paths cross loses its route, under a cap of 20. We tried dropping each order that would pass a router which had lately refused a trace, unless the ledger had room.

| One run each | Probes at it in each of the first five seconds | Event shown after |
|---|---|---|
| Without | 3,487; 3,433; 2,060; 1,672; 1,460 | 2.6 s |
| With | 3,370; 210; 63; 31; 23 | 4.7 s |

**The first second cannot be mended.** Those probes were aimed at other routers before it failed. To bound them, the cap would have to hold for all that *cross* a router, and a shared provider would limit all its vantage points to 500 a second.
The rest can be, but the event comes later, and an outage could be verified at only 500 paths a second. We judged that worse than a busy router whose own limiter drops the excess, and left it out.
