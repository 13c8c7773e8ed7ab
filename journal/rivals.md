# The rivals, and why `zones` misses

## The problem

`zones` reached 1 of the 24 events of `mix-internet.yaml`, though 12 have a floor under 20 s. A weak rival proves nothing. The rivals
were also switches through the product's planner, and would have gone with it. They are now planners of their own, behind two interfaces of the leader.

## Why the old one missed

We ran the first 480 s, which hold seven events, with `--explain`, at `08a4930`. Probes on the paths that cross a zone took 80 to 220 of every 300, at
all times. Everyday changes at the edge have zones that reach into the core, and the method ranks by share alone and never stops. So the watch stayed near its floor of 59, and traces got
under 10 a second. Those are what shows an event's further zones: a failure of 51,000 paths had half of them after 10 s, and 83% after 120.

## What was tried in the rewrite

Most figures are from one network of 75 or 100 vantage points with four events, and one run each.

| Fault | Sign | Change |
|---|---|---|
| Hops that only stale imports cross pass any trial on their neighbours in the tree | 331 events in 40 s | siblings are picked by address, and an import whose new side is the usual one is stale: 22 events in 130 s |
| Each zone drew in the next, by a stale import or a balancer | precision fell to 0.83 | only a zone that has passed a trial draws others in: 1.00 |
| Trials waited behind the watch's traces | an event on one vantage point never opened | trials go first, and only 16 mismatches wait |
| Giving up on a hop by its hit rate alone | at full size, 0 of 8 reached, with 19% of probes dropped by rate limits | an event's probes are bounded by what it has found |
| A stale import that lies across a balancer is steady, while its siblings flip | 18 false events in 70 s | the repeats are made on a sibling too: 1 |
| `dtrack` watched links, and found no more of a failure than `sweep` | 3.4% each | it watches paths: 13% against 4%, over four seeds |

## The first rewrite

`mix-internet.yaml --duration 480s`, one run each. The rewrite is at `a2f586a`.

| Event | `floor_s` | `recall_120`, old | Rewrite |
|---|---|---|---|
| `link_down`, small | 0.1 | 1.00, reached in 29 s | 0.995, reached in 53 s |
| `new_peering`, small | 0 | 0.99 | 0.65 |
| `reweight`, large | 215 | 0.26 | 0.52 |
| `link_up`, small | 0 | 0.02 | 0.06 |
| `link_down`, medium | 30 | 0.83 | 0.95 |
| `router_down`, medium | 148 | 0.16 | 0.26 |
| `depeer`, small, after its 10 s | 0 | 0 | 0 |

**At full size it is not mended.** It finds more of the large events and less of some small ones, and both reach 1 of 7. On `small.yaml` it reached four seeds
of four, in 15 to 65 s. At full size it still opens 872 events, 142 of them false, and rate limits drop 15% of its probes, against 1% for the old one, which
backed off at such routers. That run took 30 GiB.

## The second rewrite

It was tuned on [a scaled-down mix](rivals/scaled.yaml), one run for each change. Runs of nearly the same code reached 5 to 7 of its first 8 events, so the gains of single steps are rough.

| Fault | Sign | Change |
|---|---|---|
| Each of 16 shards learnt every rank's worth alone, and sent a whole budget at it before the first reply | two thirds of all probes went on zones, at all times | hit rates are pooled, a rank starts with two probes under way, and is given up below 1 hit in 500 |
| Those probes silenced rationing routers, and the silence was traced as black holes | half of them drew no reply; 43 false events | a gap for each hop doubles on silence: 2 false events, and 4% of probes dropped, from 12% |
| A closed event took any change with one of its hops on each side for a return | a router's failure stuck at 96%, and the same paths were missed in every run | it must have reported the path, or know most of both sides: 99.9% |
| The last few paths of a small event are a tiny share of those that cross its hops | a depeering and a black hole stuck at 96% | paths to a changed destination, or beside it, are a rank of their own. This goes beyond the published method |
| An old event swallowed the next one near it | precision 0.51, and recall 0.02 for the next | one shared hop counts only in an event's first 45 s |

Judging dismissed changes again at each pass was tried for the third fault. It was a wrong guess, cost a twentieth of the CPU, and was taken out.

## Where it stands

One run each, the first rewrite against the second, which is at `6609875`.

| Scenario | Reached | To 95% | Probes dropped | False events |
|---|---|---|---|---|
| The scaled-down mix, 13 events | 4, then 5 | 5, then 8 | 12%, then 4% | 42, then 8 |
| `mix-internet.yaml --duration 300s`, 4 events | 1 in 68 s, then 1 in 14 s | the same one | 13%, then 2.5% | 94, then 115 |
| [Its eight small events](rivals/eight-small.yaml), at full size | 4 in 11 to 118 s, then the same 4 in 9 to 50 s | 5, then 5 | 14%, then 2.3% | 122, then 111 |

**It is quicker and kinder to routers, but at full size it reaches no more events, so it is not mended.** It reaches small failures and changes inside an AS, and misses black holes and changes of policy.
On the small new peering and the depeering its recall fell, from 0.76 to 0.02 and from 0.93 to 0.86; on the black hole it rose from 0.35 to 0.68.
The whole mix has not been run: it had slowed to under a third of real time after 270 to 440 s, and was stopped. In a shorter run the largest cost was the store's, in freezing the ledgers of background events.

At full size it still opens over 700 events in five minutes, most of them background and a sixth false. They cause the one miss that we looked into. Of 1,012 paths
that it missed of a new peering, over 900 had been found, and were held by young events that were credited elsewhere. Grouping is the next thing to mend.

Part of the miss is the method's. The floor counts one probe on each affected path, but `zones` must probe every path that crosses a zone. For a new link or
peering nothing is wrong with the old hops, and the paths that move are a small share of those that cross them. So a low floor does not mean that `zones` can reach the event.
