# Cuts that a roll call does not see

Two faults were seen on FRR routers, and only now and then. Each became a story on the same network, in virtual time, and then failed on most seeds.

## A null route of some prefixes

The peer discards 32 of one origin's 200 prefixes. There was no event in a minute, though the paths had been traced and were stored as dark. A loop did the same.
A roll call stops asking a cell whose first samples have stayed, and wants 15% moved. Each destination's own cell has three paths, which is too few for an event.

| Build | Stories passed: dropped, discarded, refused or looped; one prefix in 6 or in 30; 3 seeds |
|---|---|
| Before | 1 of 24 |
| The shards count the traced cuts of each origin and hop, and eight make a site | 16 of 24 |
| And nothing is inferred at such a site | 24 of 24, and 48 of 48 with 6 seeds |

In between, the site's only witnesses were the cut paths. So it inferred all 600, the panel found them in place, and the event was dropped unshown.
Lowering the roll call's share was not tried: at one prefix in 30 it would need hundreds of samples for each mismatch. The traces had been paid for already.
A few prefixes that take another way and still arrive are not counted so. That was not tried, for fear of returns that look the same.

## Rationed refusals

A Linux router with no route answers about one probe a second. So a cut route is stored as refused at that router, or as dark just before it, by chance, and each turn was a change.
Those changes founded sites of their own. Some split the event, and with others it stayed open after the repair.

| Build | The customer's port is down | 32 prefixes are refused |
|---|---|---|
| With the count above | 2 of 10 | 3 of 10 |
| Such a turn is no news | 7 of 10 | 8 of 10 |
| And a refusal confirms a silence, and a dark site takes dark paths in an event of refused ones | 10 of 10 | 8 of 10 |
| And nothing is inferred where a roll call finds few of an origin's paths cut | 19 of 20 | 18 of 20 |

The two changes of the third row were not tried apart. In the three runs that fail, the event is shown or closed over 30 s late. That was [fixed later](bugs/rationed-cuts-late.md).
Having the prober keep the known end was not chosen: it would store a refusal that nobody had heard.
