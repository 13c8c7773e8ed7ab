# What one vantage point learns, all use

## The problem

At full size a lone new peering was found to 65–89% in two minutes. Its paths are at one or two vantage points, which have 36,000 probes for 250,000 destinations.
So a sample must speak for a class of destinations, and most classes must be judged with no sample at all. Labelling each missed path by what the planner believed of it showed two causes in the model:

- **Impure classes.** They came from the AS paths of eight vantage points. Two announcements of one origin often look alike from those, and differ at the new peer. 3–4% of a peering's paths went against their class, which no sampling mends.
- **Weak cones.** An unsampled origin was judged by the best rate among six providers. Most missed paths had a chance between 0.1 and 0.95, and waited for a probe.

The third cause, that only a third of the probes were samples, is in [a backlog of samples](backlog.md).

## Classes

A matrix of the AS path from each of 400 vantage points to each of 250,000 destinations (`bad-day.yaml`, seeds 62001 and 62002) let rules be compared in seconds. The simulator has 33,000 true announcements.

| Classes from | Classes | A peering's paths that go against their class |
|---|---|---|
| The origin alone | 19,000 | 6.9%, 6.8% |
| Eight vantage points, of which one may differ (before) | 30,000 | 3.1%, 3.8% |
| A shard's 25, exactly | 32,000 | 1.6%, 0.67% |
| All 400, of which 4 may differ | 33,000 | 0.96%, 0.22% |
| All 400, of which 1 may differ | 34,000 | 0.13%, 0.04% |
| All 400, exactly | 35,000 | 0.034%, 0.010% |

So every allowance for noise costs purity, and the simulator needs none: only 1 route in 20,000 has an odd AS path. Real routes need a lot. With noise added to the matrix of seed 62001:

| Noise | Exact in each shard, with lone strays put back | Slack measured at both levels: 16 shards | 160 shards of 2.5 |
|---|---|---|---|
| None | 33,900 classes, 0.04% against | 34,700, 0.03% | 34,600, 0.06% |
| 0.2% of routes are odd | **88,500** | 39,400, 0.9% | 36,400, 0.8% |
| 1% | **242,000** | 45,100, 1.4% | 41,300, 1.2% |
| 3% | **250,000** | 34,200, 2.5% | 54,100, 1.5% |
| At each vantage point, 1% of origins are half retraced after a change | **104,000** | 33,200, 1.2% | 33,900, 0.9% |

The first design, in the left column, would have made a class of every destination on real routes. A sum of hashes, which would be the cheapest thing to pool, fails in the same way.

**Chosen:** one merge, used twice. A shard merges its vantage points' sortings, and the pool the shards'. Each merge counts the destinations by how many of its inputs set them apart from their origin's main part.
Noise makes a hump at the low end of those counts, and real differences lie thinly over the rest. The hump's end, and half as much again, is the slack. Where there is no noise there is no slack.
The table above is of a first version, whose slack stopped at a quarter of the inputs and which counted origins with one destination as quiet.

### On recorded routes

The recorded series have 4 to 16 useful vantage points. Each of 400 was made from one of them, with every route from a round drawn at random, so ages and real changes are mixed. That is harsher than life, since one real change then shows at a hundred vantage points.
Two destinations in one prefix are nearly always one announcement, so the cells count such pairs that were split.

| | France IPv4, of 464 | France IPv6, of 200 | Middle East, of 21 |
|---|---|---|---|
| Eight vantage points (before) | 203 | 0 | 0 |
| All 400, exactly | 454 | 99 | 10 |
| First version: 16 shards; 160 | 98; 433 | 34; 99 | 10; 10 |
| Now: 16 shards; 160 | 64; 89 | 0; 99 | 0; 9 |

Shards of two or three vantage points cannot measure noise, and on the two small series the pool does not either. Classes that are too fine cost samples and no answers: a sibling is then the witness, and earns its own record.

## Cones

A replay of greedy sampling at the busiest vantage point, against the truth, gave the samples that 99% recall and precision need. It has no loss, convergence or other work.

| A class is judged by | 62001 | 62002 | 62006 |
|---|---|---|---|
| Its first two ASes alone | over 24,000 | over 24,000 | over 24,000 |
| A regression on its providers | over 24,000 | 18,000 | 22,400 |
| On the last two ASes before it, from 25 vantage points | 22,200 | 17,000 | 16,600 |
| On every AS from which a route descends to it | 21,000 | 16,600 | 14,800 |
| And on all their providers, by an inferred AS graph | 22,200 | 16,000 | 15,800 |
| Descents and their lengths, from 25 | 20,200 | 15,200 | 14,200 |
| Descents without lengths, from 200 | 19,200 | 6,200 | 17,600 |
| **Descents and their lengths, from 200** | **11,400** | **5,400** | **10,400** |
| The same with the last three ASes, so with no need to know where a route turns | 12,600 | 9,000 | 10,600 |
| The same with the inferred graph | 18,600 | 12,600 | 18,000 |
| The same with the length of the path's own route | 12,800 | 5,000 | 8,600 |

Wrong guess: that the customer cone of an inferred AS graph would do best. It did worse, since one false link puts a whole subtree in the cone, and announcements are selective.
What matters is how far the peer is from the class, since a route moves only if the new one is short enough. Only vantage points that route through the peer see that, so upstreams are pooled with the classes.

The regression only ranks the classes, in 15 steps. Each step earns its own record from the fair samples, like any other evidence, so a poor regression infers nothing.

## The exchange

| Option | Why not |
|---|---|
| Every shard posts its sorting to every other | At 160 shards, 25,000 transfers of a megabyte, and a later leader lacks them |
| Log the pooled sorting | It can be recomputed, and changes with every import |
| Ask for one AS's descents when an event needs them | As many bytes, at the worst moment |

Every report names two digests: of the shard's own sorting, and of the pooled one that it has. The pool asks for what it lacks and sends what the shard lacks, ten transfers a second in all. Neither side needs to know that the other is new.

- A new leader has the pooled sorting after one exchange. Sites that it gathers before that use the shard's own classes.
- A new pool waits for all shards, or ten seconds, before it merges. The shards keep the last pool's meanwhile.
- A release that knows no sortings ignores the two fields, and offers and answers nothing. Nothing is logged.
- A transfer that fails is not sent again with its report, and is retried ever more slowly. A slow link then leaves a shard with its own classes.

## Cost

| At 250,000 destinations | |
|---|---|
| A shard's sorting; the pooled one | 1.1 MB; 2.5 MB |
| Drawing the atlas of 25 vantage points, on a busy machine | 2.2 s, against 1.0 s. A leader with no standby's atlas waits for that |
| The pool's merge of 16 shards | 0.15 s |
| Of 160, in `BenchmarkPoolAt160Shards` | 1.4 s, in 515 steps of 2.7 ms. That is 52 s after the 16 s of transfers |
| The pool's memory, by reckoning | 2 MB for each shard |

The exchange has not been timed on real servers at full size, nor run beside a real 0.4.0. [studies.patch](pooled-classes/studies.patch) has the programs behind the tables.

[A backlog of samples](backlog.md#what-it-gains) has what the whole gains.
