# What grew with the cluster

The target is `billion.yaml` on twelve servers of 8 cores and 32 GiB. [The runs on separate machines](twelve-servers.md) say what they hold. This has the causes, and what was changed.

## The roofline

A server holds 250 million paths and leads 13 of 160 shards. It plans 100,000 probes a second, applies 300,000, and answers 1,700 reads.

| | A server has | It needs, by today's cost on three servers | The floor |
|---|---|---|---|
| Cores | 8, of which a tunnel takes 1.3 on our machines: 67 µs a probe | 7.2 when calm, and 10.5 to 14 in an event | 0.6 before planning, [as counted before](cost-of-a-probe.md#the-roofline) |
| Memory | 28 GiB | 11.5 at rest. With 2.5 times an event's growth at full size, and the collector's room, 20 to 23 | 9.3, for routes, times and the index of hops |
| Replies of one router | 500 a second for the whole cluster, or 3 for a shard | | |

**So memory fits, and the cores do not,** even if nothing grows with the cluster. The profile is flat, and no function has over 6%. What could be done was to remove all that grows faster than the paths, or that keeps a busy server from recovering.

## What was found

`grow-12.yaml` at `3eb25180` has 64 shards. [`wide.yaml`](growing-with-the-cluster/wide.yaml) has 320 small vantage points, and `eval` ran it with 16 shards and with 160.

| Symptom | Cause | Now |
|---|---|---|
| An undo closed 50 s late | The last 30 looks had to come from shards with half of the paths. Among over 60 shards they cannot | The span grows with the shards |
| The pool's lock was held 48% of the time | Four fifths of that was looking each shard's routers up in every other's report. And at 160 shards, a single probe made a router worth reporting | Reports are indexed by hop, and one probe counts only while it holds up the next |
| Slow detection, and routers out of replies | Every shard sampled every roll call | [16 do](#roll-calls-of-16-shards) |
| Peaks of 12 to 16 GiB, always at the catalog's leader | [An alert's sample](#the-peak-of-memory) | It is bounded |
| Reads were refused for good, long after the undo | [The door and the client](#reads-that-never-recovered) | A floor for plain reads, and fewer second requests |
| Each count of an event asked every shard | Readers times shards | Those who come during one count share the next |
| Followers had no paths for 40 to 60 s | [Numberings](#numberings) | Fewer updates. Still slow for a new follower |
| 800 reads of a route a second at each server, where the scenario has 530 | Each part of `bench` read each shard five times a second, uncounted | Four parts do |

| `wide.yaml`, seed 3, one run each | 16 shards | 160, before | 160, after |
|---|---|---|---|
| `detect_s`; `reach_s` | 2.0; 3.0 | 6.0; 6.5 | 2.5; 3.0 |
| `undo_s` | 3.5 | not in 15 | 7.0 |
| Probes that routers dropped | 26,000 | 103,000 | 59,000 |
| `max_probes_per_router` | 3,242 | 4,271 | 3,861 |
| Paths reported that never moved | 0 | 0 | **19** |
| Seconds of CPU: in the pool's loads; beginning roll calls; in all | under 2; 2; 302 | 53; 25; 491 | under 2; 7; 404 |

The three changes to the planner ran together. Each has a test that fails without it, and `BenchmarkLoads` fell from 907 ms to 55 by the index alone.
The undo still takes twice as long: 40 looks a second need 2 s to reach half of 160 shards. More looks would meet the router's ration.

## Roll calls of 16 shards

A call goes to the shard that saw the change, and to 15 others by turns. It then has the samples of a full-size cluster, for which its rules were made, and a shard has about as many calls at any size. Up to 16 shards nothing changes.
The other shards' paths are scaled up to the whole cluster. The sighter's are not, since a change near its vantage point has all its paths there.

One shard with most of a hop's paths can still make a site ten times too large, and the pool never let a site shrink by over half at once. So such a site takes the shards' own count after 3 s.

[`narrow.yaml`](growing-with-the-cluster/narrow.yaml) is the hard case: 64 shards of one vantage point each, and three events that lie at few of them. These are seeds 501 to 512, with only the number of shards asked changed.

| Shards asked | Reached, of 36 | Split in two | Paths reported that never moved | `false_events` |
|---|---|---|---|---|
| All | 30 | 1 | 129 | 0 |
| 16 | 35 | **4** | **161** | 0 |

On twelve servers the link's other direction became an event of its own, where the run before had merged it. One run each cannot say whether that comes of this.

| Option, judged by reading | Why not |
|---|---|
| All shards count their paths, and 16 probe | Counting is most of the CPU |
| Less room for calls | Sightings grow with the cluster, and would wait |

**A short black hole looked like a regression, and was not.** An independent model ran [`short-hole.yaml`](growing-with-the-cluster/short-hole.yaml) with 40 shards, and the hole of 25 s was never shown on 4 of 60 seeds, against none before this change.
[Asking all shards about a broken route](growing-with-the-cluster/all-for-outages.patch) mended one of the four. So we counted the misses on 140 more seeds:

| | Seeds 1 to 60 | 61 to 200 |
|---|---|---|
| `3eb25180`, which asks all | 0 | 6 |
| `5c24710f`, which asks 16 | 4 | 5 |
| The same, asking all about broken routes | 3 | 6 |

That is 6, 9 and 9 of 200, which these runs cannot tell apart, so the patch was left out. The loss itself is real and older: about one such hole in 25 is missed. In the one that we looked at, a single vantage point had all its paths. It was not traced.

**Left alone:** `widen` adds a whole hop's estimate to itself when that is already the best cell, so an emptied link starts at twice its size. Other rules have been tuned on that.

## The peak of memory

In three of ten full-size runs the catalog's leader rose by 4 GiB and 15 million objects for about 20 s. Its profile alone had `digest.Sample.Impact` and `wire.Details` among the largest allocators.
An alert's sample of 2,000 takes one path in so many, by the event's count from the start of that look. An event that had 1,500 paths then has a million a few seconds later, and all were read, with routes and predictions. No page went out meanwhile.
That is inferred from the profiles and the code: no heap profile caught it. A listing that passes five times its size now starts again, five times coarser.

The rest of the rise is slow and small. From 24 s to 170 s of `grow-12.yaml` the search's ranks took 0.4 GiB, and nothing else over 0.08.

## Reads that never recovered

The machines were 90% busy, and 45% of a server's time was planning. The door took that for too many reads, and let in two at once. Each of those waited for a core, so only some hundred a second got through, and 1,600 stood in the queue.
A refused read has already paid for HTTP and its token. The client sent it again to the next of all twelve servers, nine of which can only pass it on, and to a second one after half a second in the queue. A server was asked 2,185 times a second for 800 reads.

- 250 reads of one path a second for each core are never held back. An event's plain count is charged one more for every eight shards.
- A refused read stays with the servers that hold its shard, and waits out one queue before it tries another.

We had thought that no price was needed, [since a costly read holds its place for longer](overload.md). On a busy server every read does.

### The slowest that were answered

At full size, histories were over half of the reads that took over 100 ms, and pages of paths a quarter. These changes have tests, and were not timed on busy servers.

| Read | It waited for | Now |
|---|---|---|
| A history | One quorum for its rows, and then another for its events | Both at once. It asks again only if a row names an event that the list lacks |
| The same | A turn among the long answers for each open event, so it slowed as they gathered: 1.5 s at the busiest of twelve servers | One hold, and no turn |
| The same | Writing out every open event, to keep those that have the path: three quarters of that list's CPU | Only those are written |
| A first page | The first shard's quorum, and then the others' | Up to 16 shards are confirmed at once |

## Numberings

A follower gets no paths until it has each shard's list of destinations. That is 16 million strings at 64 shards and 40 million at 160, and `bench` began to fetch them as its clock started.
Updates were sized for IPv6, and now hold 2.4 times as many IPv4 addresses. `bench` now follows from before the run, as a user's follower would have.
**A new follower still waits.** One numbering for the cluster would end that, and would change the API and what is stored.

## The load generator

A prober costs about the same at a third of its budget, so it pays for waking. Go's monitor thread took 39% of it: after any system call that the scheduler hears of, it wakes every 20 µs for a while.
The tunnel's calls now go round the scheduler. Ten probers beside ten old ones took 30.6 ms a second each, against 35.0. We had hoped for 22, but each call to a server still wakes the monitor. Raw sockets are unchanged.

## On real servers

`grow-12.yaml` was run again with all of this but the changes to histories and pages. No read was refused, the undo took 3.5 to 5.8 s, and no promise was broken. Servers took 2.4 to 4.1 cores before the event, against 3.7 to 5.5.
Neither run was really calm: in the first, a small event had the search at work, and planning took a core more than on three servers.

On five cores here, six servers with 40 shards were no cheaper than before, at 0.4 to 0.7 cores each, and their reads about as slow. That load is too small to have any of these causes.
[`faults.yaml`](growing-with-the-cluster/faults.yaml) with `--shards 32` kills, pauses and cuts off a leader under load. It broke no promise in 1.4 million results and 76,000 reads. Its link took 15.6 s to reach, and had a duplicate.
With 16 shards and the last of these changes it broke none either, and took 3.1 s. That link lies at two vantage points, so a call of 16 shards may have missed one. We did not look.

## Still growing

- **First pages all begin at shard 0,** and nine servers of twelve pass them to its leader, which also led the catalog. It spent 0.38 cores on them, and the others 0.1. They could go to any holder.
- **A short silence costs a cold planner.** Links between busy servers fell silent for long enough to be relayed, which is about half a second, some 100 times. Just after one, both of its servers drew atlases inside their planners, for 5 and 11 s of CPU, and some probers had no orders for 15 s.
  We take that for elections won by a replica that was not next in line, and so had no atlas ready. Terms were not recorded at those servers.
- Each shard reads every other's samples: 0.07 cores of a server at full size, and perhaps ten times that at the target.
- A search by hop may ask every shard.
- The catalog's leader takes in every shard's minute of delay and loss at once, and holds each sighting against every young event.
