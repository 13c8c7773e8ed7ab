# The model: why it misses events, and why it lags on busy servers

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The misses

With 30 vantage points the model at ddd78c88 reached 76 of 110 events on the tuning seeds 3083 to 3139, and 9 of 24 on 3003, 3011 and 3019.
Each of the 49 misses is counted by what most of its wrong paths had in common.

| cause | misses |
|---|---|
| the paths were given to another event | 9 |
| they were left in doubt | 8 |
| they moved on another event's detour | 5 |
| no switch came on | 5 |
| the ledger withheld them, since the lost hop had been a balancer's way | 5 |
| the switch did not list them | 1 |
| too many were reported: 4 by probe, 6 by inference, 6 never taken back | 16 |

In about 11 of these, two causes shared a link or two events were merged.

[rules.patch](model-misses/rules.patch) has two sets of rules. Neither is proven.

| rules | result |
|---|---|
| Votes that keep the blame from walking down a zone; stays past a link into silence; fewer traces when probes are short | 28 of 42 against 27, on 7 seeds picked for their misses: four won and three lost |
| Withhold paths only if their moves look like a balancer's choice; stop asking a gate when 97% have moved; slow down for the router that was silent | not measured; the first is aimed at five misses |

## The load

These are from `eval` with 400 vantage points of 80,000 destinations. A link of a million paths fails at 40 s. They were measured together.

| | before | after |
|---|---|---|
| moves logged in 10 s | 20,000 | 5,500 |
| rows in the pool at 60 s | 745,000 | 443,000 |
| live heap at 60 s | 5.0 GB | 4.3 GB |
| CPU seconds in the 10 s before 50, 60 and 70 s | 95, 113, 140 | 86, 89, 118 |
| time to reach | 6 s | 6 s |

A shard that is behind now takes all the news that it lacks as one item. Each move is logged once.
Switches that never come on held nine tenths of the pool's rows, so they hear few stays and fade with the ticks.
The pool's work was still growing at 90 s. The fading begins after three minutes, and was never measured at this size.

## The lag

On three real servers a core link took 24 to 34 s. One server's planners waited 5 to 11 s between decisions. Much in the model waits for
a number of decisions or reports, and so waits longest when that hurts most.

| in `eval` | size | reach | undo |
|---|---|---|---|
| shards decide every 3 s | 400 x 80,000 | within 7 s | |
| and the pool every 0.8 s | 60 x 40,000 | 11.5 s | 6 s |
| and shards report every 3 s | 60 x 40,000 | 17.5 s | 14.5 s |
| the same with [undo-at-once.patch](model-misses/undo-at-once.patch) | 60 x 40,000 | 17.5 s | 8.5 s |

The next suspect is `crowdedEvery`: a busy link's votes go only in every fourth report, however seldom the shard reports.

Whoever takes the model up again should slow `eval` down like this from the first day. It shows in a minute what otherwise takes a cluster.
