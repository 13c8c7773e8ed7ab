# What the planner costs at full size

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

The planner that runs on [the model](model-cost.md) had never been scored at 400 vantage points and 250,000 destinations, since it was too slow.
It should plan a core link within 4 cores, and better 1.5. **That is not met.** This entry says where the time goes and what has been won.

Unless a table says otherwise, times are CPU seconds of the whole of `eval` for ten simulated seconds, from one run each, on four cores of a 32-core AMD EPYC with a load of 40 to 80.
All cores share 32 MB of cache, and the work is mostly waiting for memory. The simulator, the probers and the store are about 20 of each figure.
The planner's logic changed between runs too, so no gain here is cleanly that of one change.

## Where it stands

The first 60 s of `core-link.yaml`, on an idle machine of 32 cores, three runs of each planner by turns. Planning is the profile's time in the leaders' planning
and the pool, without the first atlas and the collector's own threads.

| | The earlier planner | This one |
|---|---|---|
| Cores for planning | 1.95 (1.90 to 1.98) | 7.16 (7.09 to 7.21) |
| `eval`, in times real time | 2.5 to 2.7 | 0.9 |
| `reach_s`; `routes_120`; wrong answers | 3; 0.98; none | 6; 0.98; none |
| Peak memory, GB | 18.5 to 20.1 | 18.9 to 20.2 |

Orders take 1.8 cores, the listing 1.7, filing results 1.1, votes 0.7, freshness 0.5, the hunts' reviews 0.5, and news, the pool and the ledgers 0.3 each.

## Roofline

120,000 probes a second leave 33 µs for each on 4 cores. Reading one route follows 15 links through gigabytes, and took about 3 µs.
A check of the watch needs two such reads and a few lookups, so a calm network should cost about 1.2 cores. Composing a detour takes 30 to 100 µs,
and sifting a large kin's moves for its book 100 ms. Neither can be done for each probe, or after each piece of news.

## How it was measured

Importing 100 million routes takes 520 CPU seconds. The shards' checkpoints take 545 MB and load in 17 s, so the runs start from those.
[Two files](planner-cost) that are built in with `-overlay` do that, and write a profile and a list of the kins every ten seconds.
One profile of a whole run had hidden that most of the cost comes before the event.

## The wrong guess: it is not the event

In `core-link.yaml` the link fails at 20 s. The ten seconds *before* that cost 367. Stale imports, churn and balancers had turned 81 switches on.
One listed 157,000 moved paths in a single shard: a busy router had run out of replies just before a balancer, and its silence was read as a move.
It came on with 12 moves and no stay, because the stays were waiting behind 1,500 other votes, and soon 24,000.
A change of one origin grew into a kin of 15 switches on busy links, and drew 50,000 probes that all found paths in place.
A probe of the search costs ten times what one of the watch does, and the search spent all that it could get.

| `core-link.yaml` | 1 to 10 s | 10 to 20 | 20 to 30 | 70 to 80 | Switches on at 20 s |
|---|---|---|---|---|---|
| Before | 74 | 367 | | | 81 |
| The first five changes below | 63 | 187 | 247 | | 36 |
| And the next three | 48 | 95 | 109 | 157 | 17 |

The last run reached the link in 5 s, showed two false events by 90 s, and peaked at 14 GB. Its predicted routes fell from all right to 17% after 30 s.

| Change | The function that it was for, from 10 to 20 s |
|---|---|
| A check that bears on no switch neither votes nor has its path read. Routes are fetched 32 at a time. A new switch hears 64 stays at once | Reading paths: 46, then 17 |
| A large kin publishes its probed paths at most every 2 s | Weighing and publishing: 51, then 17 |
| The hops of an AS are sorted once, for all hunts | 25, then under 3 |
| A budget of work for listing candidates, and a rest for a pile whose routers are booked up | Listing: 67, then 17. Looks: 35, then 18 |
| The watch reads the atlas in a loop of its own | From 1 to 10 s: 12.5, then 7.8 |
| A budget of looks: 4,000 a second, and one for 12 moved paths | Looks: 18, then under 2 |
| Paths are read again at a rate that follows the moved paths | Reading paths: 17, then 3.5, with the fewer looks |
| Traced paths vote again from a queue of their own | No gain was sought. They no longer wait behind checks |

The budgets need to tell a change from a heap of stale imports. A switch's **support** is its moved samples less a twelfth of its stays,
since the search found 2 to 7% of the paths moved at links where nothing had happened. The budget of looks cannot bind at 30 vantage points, which have
only 1,080 probes a second. What it costs in reach at 60 was not measured by itself.

## A prefix shift

Drawn seed 3188 shifts 264,000 paths at 10 s. That makes one kin of about a hundred switches, and 300 other switches are on by 40 s.
The machine's load varied widely, so the last column divides by the time of the simulator and the probers in the same profile.

| From 20 to 30 s | All | Sifting moves for books | Composing detours | All, over the simulator |
|---|---|---|---|---|
| With all of the above | 475 | 134 | 66 | |
| No path is read again for a switch that has never been on. A large kin keeps its book for some seconds | 332 | 40 | 51 | 39 |
| On a busy board, a kin's untraced paths are followed only to switches with a sixteenth of its support, or 256. Paths that news stirs are read at a bounded rate | 336 | 6 | 29 | 24 |

Each of 16 boards had sifted 5,000 moves five times a second, against every switch at any of their hops, since one of those had always changed.
The price of the last row is that a small failure on a large one's detour has only its traced paths until it has 256 samples.

The last run was scored at 100 s. The shift had a recall of 0.987 after 90 s, and a black hole of 72,000 paths 0.84 after 58 s, both with a precision over 0.998.
So neither had been reached yet. Only 14% of the shift's predicted routes were right, and there were four false events. Each further ten seconds cost 350 to 510.

## Small worlds

In the stories each path is checked about once a second, so it has the most checks that count. Each new one pushed the oldest out, and so all its ballots were
withdrawn and every second's sums sent again. Now only the ballots that differ are, and a path with many checks has a copy of them in one piece.
One story of a lasting loop took 40 s of wall time, and then 13, under unequal loads. All the stories together cost about what they did, 1,400 CPU seconds a seed, with 13 more of them and more that run to their end.

A run with 30 vantage points has a flat profile: no function has 4%. Nothing was aimed at it.

## What was considered and not done

- **Thinning a path's repeated checks.** The few paths that feed a flip test would lose votes that the many stays keep, so old spells might end after the fact.
- **Weighing only the origins whose lean has changed.** It is the right way to teach a large list, but weighing fell to 5% of a prefix shift.
- **Sharing the sifted moves between a server's boards.** What one board has cached depends on when it was asked, so runs would differ with the order of goroutines.

## Memory

A shard's model keeps at most 262,144 traces, and its listing is begun afresh beyond 4 million cells. Tests reach both bounds with small limits. No full-size run has been long enough to.
In `core-link.yaml` the live heap still grew by 50 MB a second at 90 s: recent facts, ballots, the pool's rows and the audits' bitmaps, none above a tenth.
Seed 3188 had taken 22 GB by 100 s and was still growing, so a whole drawn scenario does not fit in 24 GiB.

## Left to do

- Hundreds of switches are on that no event explains. Fewer of those would gain more than any budget.
- Counting votes, following news, forgetting and shedding traces do not pause, and the pool decides under one lock. None of this was timed in real servers.
- The queue of paths to read again is never empty in a prefix shift, so the listing trails the model by many seconds.
