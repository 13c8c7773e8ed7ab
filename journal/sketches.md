# Discovering a path for a few probes

*Sketches are not in the product. They were built for [the model](going-on.md), then carried to the planner, and taken out again.*

## The problem

A full trace of a new path costs 28 probes, so a new cluster of full size needs 11 hours. [An earlier thrift](discovery.md) got that to 7.4, and
[was taken out](bugs/k025-discovery-carries-hops.md) because it served guessed hops as measured, and their corrections as changes.
By the simulator's truth, 1.4 probes would do if every path's equal-cost choices were known. A prototype with one map for 400 vantage points, and no
delay in sharing it, needed 3.0 to 3.6. [The manual](../docs/destinations.md#discovery) says what was built.

## The shape

| Question | Options | Chosen, and why |
|---|---|---|
| Who walks a path? | The prober; the planner, with one check for each probe | The planner. A prober knows only its own paths (10 probes a path, below), and each probe can wait for its router. Probers need no change |
| Backwards from the end, or forwards towards a goal? | A tree for each vantage point has fewer entries, and cannot be shared | Forwards. It was reasoned, and not built both ways |
| Phases | The prototype had scouts, samples and the rest, with two kinds of walk | One kind. Each vantage point takes origins in its own order, so the first to come are the scouts |
| When to trust a count | The prototype had four fixed thresholds | Rates of error by kind of count, learnt from probes that were drawn blind. A hop is asked with a chance of its risk over 2% |
| How to store it | A mask of probed hops in memory; a fifth source | The source, with the mask in the history's row. Memory does not grow |

## What sharing and the risk are worth

The chart alone, with loss but no rationing or delay: seed 11, 20,000 destinations, `internet`. These figures include a bug that ran 2 to 5% of walks out to TTL 39,
by asking the end of a silent route before its last hop. With 64 vantage points and 5,000 destinations the mended chart took 2.28 probes, and had 0.21% wrong.

| Vantage points on one chart | Probes a path; wrong, at a risk of 2% | At 5% |
|---|---|---|
| 1 | 10.0; 0.11% | 9.7; 0.33% |
| 6, as in one shard of 16 with 100 in all | 5.9; 0.44% | 5.6; 0.72% |
| 25 | 3.6; 0.20% | 3.5; 0.36% |
| 50, `provider` | 2.9; 0.21% | 2.8; 0.37% |

So shards must share, and a looser risk buys next to nothing. They pass on only the routes that taught them something: 23% with 64 vantage points.
Learning those took a fifth of the processor time of a run's first 90 s. Fans were a Go map of linked lists at first, and reading them took 17%.

## What went wrong in the whole system

64 vantage points, 5,000 destinations, 100 probes a second, two link failures, seed 11. Discovery took 3.2 to 3.4 probes a path there. We take the difference from 2.28 to be that
hundreds of walks are under way before the first has taught anything, and that each shard learns its rates of error apart. That was not measured.

| Seen | Cause | Change |
|---|---|---|
| 5,884 unaccounted paths | A correction's zones were hidden, so that it would be no change. Its old and new route still showed them | The zones stay, with the fate `correction` |
| A wrong current route | It was first found on a detour whose first hop was in no traced move | After an undo, a sketch is asked at the hop that most detours share |
| A false event of 42 paths | We took it to be that wrong predictions agree with each other, which is how an event is told from stale imports | A move that contradicts no probed hop is marked, and such moves alone make no event. The next run had none |
| A hop twice in a row | Probably a route that grew under the walk | Such a path is left to a full trace |
| 21% of a large run's time went to reading every recent route again | We took it to be the switches that corrections make, each of which counted as a wide undo when it ended | Such moves leave no footprint. A later run still spent 14% there |

A check on a path with no route used to leave no mark. Discovery now sends millions, and each is acknowledged, so the path's last-checked time is stored without a route.

## On a fresh seed

The target was set on 100 vantage points, 62,500 destinations and 1,220 s. That run was stopped at 907 s, after an hour of processor time and at 10 GB, and has no scores.
[A fifth of it](sketches/cold-start-fifth.yaml) has a fifth of the routers, destinations, budget and rate of replies. One run, seed 10001:

| | Target | Measured |
|---|---|---|
| Probes a path | 4 | 3.70 |
| Known | 99% | **86.6%** |
| Right; by sets | 99% | **81.6%; 96.1%** |
| Recall of the early event; of the later | 90%; 99% | **55%; 91.5%** |
| False events; wrong current routes | 0; 0 | **1; 2** |
| Busiest router, under a cap of 500 | 1,000 | 426 |

Rate limits dropped 7% of the probes. Most routes that are right only by sets presumably have a hop left unknown at a rationed router. The wrong answers were not studied.
Since that run, unknown hops wait until the vantage point's other paths have routes. What that gains was not measured.

## Not built

**Routes for paths that have had no probe.** After one path of each class, nine tenths of the rest could be given as sets, and an early event could report them.
But half would have a wrong hop at some balancer, and the index holds one route for a path. So an event during discovery finds only the share that is known.

**Forks at rationed routers last.** A walk that cannot get its reply leaves the hop unknown, and the round that asks such hops again uses full traces. One check would do.

## Carrying it to today's planner

That planner takes a sketch for an import, so its guards against stale imports apply. [Small cold starts](sketches/cold.sh) showed what else it needed.

| Seen | Change | Gain |
|---|---|---|
| A sketch that was begun on a detour, and ended after the undo, was current | A sketch says when it was begun, and the undo doubts it | 1 wrong route became 0, in one run |
| A false event of 11 paths, in one of 12 runs | A change that contradicts no probed hop does not vouch for an event | That run then had none |
| A sketch ended before a TTL at which a router had answered | Such a path is left to a full trace | Not measured alone |
| An undo doubts every sketch of its time, and tracing them took half of the probes | They get a quarter of their weight until the sketching is done | A later event's recall went from 88 to 94%, in one run |
| Checkpoints lacked the time of the last sketch, so after a restart an event's old route would have lost its mark | It is saved | Found by reading |

| Eight unseen seeds, 10003 to 10031 | Full traces | Sketches |
|---|---|---|
| Probes a path | 24.5 | 6.2 |
| Paths known at the end | 24% | 78% |
| Of those, right; by sets | 92%; 97% | 90%; 96% |
| False events | 0 | 0 |
| `wrong_current` | 2 | 8, of which 7 in one run |

For each known path, the wrong routes are about as many. But once other work had been merged, the worst run, seed 10015, gave 14. The other seven then had none. Those that we read on tuning seeds were mostly [detours that were found before their event](bugs/detour-discovered-early.md).
With 200 vantage points of one provider, after 40 s, sketches knew 20% of the paths and had 99% right; full traces knew 4%, and had 87% right.
On real routers all 1,800 routes equalled scamper's. One `bench` with a killed leader, a partition and killed probers broke no promise. Full size was not run.

**A sketch could be backdated.** On that later build, seed 10003 had 13 unaccounted paths. A walk had waited 72 s for a rationing router after its last probe, and was stored with that probe's time.
So its history crossed the link of a round that had closed meanwhile. A walk whose last probe is over 3 s old now asks its latest reply again before it is stored. That run then had none.

**At full size it broke the fourth promise,** before that fix: on real servers, a core link's failure during a cold start left 9,328 of 276,860 checked paths unaccounted. The six that were read were sketches dated 3 to 75 s
before the change, which fits backdating. Three further events of 5,600 to 27,500 paths opened after the undo, apparently paths that had been sketched on the detour coming home. One was scored as false.

**So it was taken out.** [The port](sketches/todays-planner.patch) and [the fix](sketches/no-backdating.patch) are kept. With the fix, the eight seeds had no unaccounted path and 3 wrong routes,
but they were no longer unseen, and the most rationed ones knew fewer paths (66% for 82% in the worst). The fix has no test of its own, and was not run at full size.
