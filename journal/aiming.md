# Aiming the checks that verify

**Problem.** A large event had about 0.3 of the paths verified that budgets and the cap allow. Counting what became of each attempt showed why.
The cap refused nine in ten. A check went to one of 16 distances from the site, chosen by two traces of its leg, and one full router closed a whole distance.
Where a leg's paths differed among themselves, four in five of those that went drew the old hop and showed nothing. The refusals took 186 of a full-size run's 5,300 CPU-seconds.

**Decision.** The book of detours already predicts each path's new route, and so every TTL that differs and who answers there. The check takes the farthest whose router has room (`site/aim.go`).
A route that has changed its length differs to its end, where the cap never binds. That replaces the guess by leg, for events that one router could not verify in 20 s.

## Options

One run each of `eval`, 40 vantage points, a link of 100,000 paths, `icmp_rate: 10`, `--hop-cap 50 --shards 2`. Verified after 50 s on seed 1, and after 60 s on the others. These seeds were used for tuning.

| | Seed 1 | Seed 3 | Seed 4 |
|---|---|---|---|
| The bound | 0.52 | 0.63 | 0.136 |
| Before | 0.155 | 0.182 | 0.045 |
| [One check at the far end, learning each leg's change of length](aiming/far-ends.patch), with one forecast for the site | 0.222 | | |
| That with a forecast for each leg and distance, and all the budget for parts of up to 90 s of it | 0.279 | 0.292 | 0.033 |
| By the whole prediction, with its choices, and that share | 0.262 | 0.404 | 0.037 |
| By a sketch of it, with refusals bounded | 0.283 | 0.374 | |
| **And silence far from the site booked where it was expected** | **0.173** | | |

The last was for a link of 311,000 paths (seed 2, after 42 s), where it took 0.115 to 0.220 under a bound of 0.55. All of an event's silences had counted as one router's, and that was most of the refusals.
Its run of seed 1 had a duplicate event, whose search took the budget. One run cannot tell whether that was chance.

The far ends alone need no prediction, and do as well where predictions are poor (seed 1 has 0.18 right). But on seed 3 only 28% of the paths change length, and the rest differ at many routers that only a prediction names.
The sketch has no choices and takes a third of the time. A balancer's other ways are then booked by the forecast for their distance.

The share of the budget was not measured alone. On seed 1 five vantage points have all the paths, so their budgets are the limit.

## Wrong guesses

- That the far end is always free. A route that ends two hops after the site is answered there by the detour, and those few closed the far end for all until forecasts were by distance.
- That a path's old hop need not be booked, since it has surely moved. An undo sends every check there at once: 1,650 a second at one router.

## What is left

**The aim of 0.8 of the bound is not met.** The bound gives one event 78% of each budget from its sixth second on.
Beside other events the search and samples take most of that, by design. Where routes keep their length and the detour's routers ration replies, as on seed 4, nothing was gained.
An outage is verified by traces, which all cross the router before the hole.

## At full size

`bad-day.yaml` with seed 66002 in `eval`, one run each. The last also has the search's cheaper listing, the [lagging sites](one-closing-rule.md#loops-and-sites-that-lag), and [forecasts for each search](hop-cap.md#a-forecast-for-each-search).
It aimed by the whole prediction, with no bound on refusals and all silence as one router's.

| | `aa9754b6` | Another random stream | Aimed |
|---|---|---|---|
| `verified_120` of the link; the de-peering; the shift; the peering | 0.28; 0.95; 0.16; 0.83 | 0.33; 0.94; lost; 0.84 | **0.67**; 0.93; 0.15; 0.88 |
| Undos seen within 20 s, of five | 3 | 1 | **5** |
| `false_changed`, nearly all to a few neighbouring destinations | 3 | 3 | 7 |
| CPU-seconds of verifying, on a crowded machine | | 226 | 369 |

That cost is why the sketch and the bound followed. They were not run at full size.
