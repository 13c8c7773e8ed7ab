# Saying only what was seen

## The problem

A day's use of the page, and seven faults on FRR routers, gave answers that were firmer than their evidence. "No events. Watched for all" stood beside 7% of the paths checked.
`impact` gave 0 paths for a router that all 660 crossed, and 1,878 for a link that had been dead for 99 s. A reroute read as an outage, with the wrong customer as worst hit.
Several known issues were of the same kind: two states of the network give the same replies, and the answer picked one.

The rule now: the API has a field for what was seen, and `cli/show` and the page word that field. No planner's decision changed, so no score did.

## An earlier outage

**A wrong guess.** The report blamed two functions that compare with different old routes. That was one cause. The replay showed another: the path had been traced dark 12 s before the round,
but the round served its older, whole route, since a dark one is never "at rest". A later trace carried the moved hops over, and found the same break. Neither function could have known.

So a trail now has the last broken route before the round. An outage is not the round's if the path was cut off there already, and the round moved it somewhere before that break.
A second replay found the same path with no new route at all, so it is enough that most of the round's paths get through.
That condition matters: a black hole that is found path by path has paths that were dark before its own round began. The earlier round then keeps the dark minutes, which takes the later round's routes. They are read only if the sample has a path that is cut off.

| Option | Verdict |
|---|---|
| Count no break beyond the hop where a detour rejoins | Not built. A return path, or a filter on the new way in, breaks paths just there, and those must page |
| Go by the old route alone | It would have missed the replay's case |
| **The last broken trace, and a move elsewhere** | Chosen. An old break that is first traced during the round still counts as the round's |

## Coverage

Only each path's last check is kept. So a span that ends now has exact counts, and a past one has "during", "before" and "after". A history of checks would add to the commonest write, and was not built.
Reading every path is 100 million reads, which the page would ask for every 4 s. A shard reads 4,096, and at least 64 for each vantage point. "Watched for all" needs all to have been read.
`BenchmarkWatched` has 400 vantage points and 25,600 sampled paths. The whole answer took 112 ms of CPU, of which the checks were under 9: the rest is the record of gaps, which that fixture has never compacted.

**Branches and hidden routers.** Both are read from the sampled routes when the question is put, so nothing is stored. A path is *balanced* if another of its vantage point parts from it, and meets it at one address after as many hops.
Asking the tree for a hop with two nodes would be cheaper, but the tree lacks whatever has moved since it was frozen, which is half the paths after a balancer is switched on.
A path is *hidden* if it has a silent hop, or if the inventory has the link into one of its hops coming from another router than the hop before. That is how MPLS without TTL propagation shows. A tunnel whose own interfaces are listed does not.
`BenchmarkWatched` took 75 ms on three cores with both. It was not timed without them on that machine.

## Impact during an event

The hop index has a path where it was last traced, and most moved paths are never traced. Predicting all of 3 million takes a minute.
A shard predicts 1,024, each for a run of its neighbours by number, so that labels and origins can still be ranked from sets. Under that many it is exact.
`BenchmarkImpact`, with an open event of 3 million paths on three cores of a busy machine: 116 ms for the link that they left (0 paths, where the index has 2.85 million), 251 ms for the detour (3,000,000, most of it ranking), and 32 ms for a hop elsewhere. With no open event it adds nothing.

"Cannot tell" is for a place that no shard's table has ever had. A router that some routes show and a tunnel hides from others is still counted too low. That needs the topology.

## Causes

A link that fails and one whose rival gets cheaper give the same traces. Marking every reroute unsure would have cost the share of definite answers, and told nothing. The place is sure, and the reason is not.
So the words are "away from the link", and "on" is kept for paths that stopped there or a router's own word. A dead router that answers from its loopback looks like one link, so a sure link that cut paths off adds "or at that router" unless the inventory has its far end. The scorer's `misplaced` is unchanged, and still counts these.

Silence between two other networks may be the farther one's way back, by any neighbour. It names no neighbour. On FRR the first rule missed its own case, since the far network's router answered from the peer's address. So the hop after it counts too. Silence within one network, or just past our own router, keeps its neighbour: those replies nearly always share a way back.
The side is kept as a guess, so that no rule pages less or more.

## Delay and loss

**A link behind the culprit.** In the minute of a fault's onset, a link whose probes all fell in the faulty part looks worse than the culprit. That is the guess for a healthy link that was named as sure.
It did not come again: 24 runs with an onset at 48 and 52 s, and 19 with one from 40 to 57 s, blamed no second link. But the demo did, in the minute in which a loss *ended*.
A link behind one that was degraded in the last minute now waits a minute, unless it is worse than that was. Both cures are tested on made-up reports.

| `degraded-links.yaml`, seeds 31000 to 31009 | Found of 100 | Placed | Healthy links blamed | Mean seconds |
|---|---|---|---|---|
| 0.4.0 | 95 | 91 | 1 | 77.6 |
| Such a link waits a minute ([patch](saying-what-was-seen-wait-a-minute.patch)) | 94 | 89 | 1 | 79.5 |
| **It is blamed at once, but not as sure, and withdrawn if the other explains it** | 95 | 91 | 1 | 77.6 |

Two later builds, whose probers and planners had changed too, gave 96, 90 and 3, and then 96, 91 and 1. The second scored the same with and without the rule for a fault's last minute, since no fault of that scenario ends. The first had no such control.

**No end.** An end needed two minutes with 100 probes each, which a small link never has, and a link with under four probes in a shard was not even reported. Scant minutes now add up, and a heavy loss is ruled out by a likelihood ratio: 30% takes about 30 clean probes.

**Baselines across a failover.** Handing over every usual round trip is 100 MB a minute at full size. One anchor for each link is 2.5 MB, and helps only if the same vantage point asks again.
Chosen: one mean round trip for each stored link and label, about 25 bytes each. After a failover a link is "usual" only once that has been seen again, within 10 ms. It cannot raise an alarm, since the mix of vantage points moves the mean. For the same reason it can match by chance.

**Slower.** Traces that are minutes apart cannot show what the old route took just before the move. Times from checks could, but a minute's samples are dropped once the path is traced again.
So both times are given with their distance, and only traces within 30 s make the harm "slower". No figure was lost.

**Rations.** Not blaming a link without echoes would have made the old test pass, and left UDP probers with no loss alerts at all. The degradation stays, and is called missing replies until echoes bear it out.

## What wording could not mend

- The page's CSV does not date its old routes. With that column, Chromium twice failed to save 2 million rows, perhaps for the file's size. `export event` has the time.
- `last-router-rations` no longer reads "unreachable". But a replacement test found that the planner also gives such paths as `changed`, so the row stays.
- `seen-repair-called-unseen` no longer says that the paths avoid the place. The mark is still set where they came back through it.
- A black hole inside a tunnel is still guessed to be at a router that only some of its paths cross. The headline now says so if the inventory has that router, but `report` keeps the guess as its row.
