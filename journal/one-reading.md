# One reading of a reply

At full size most runs had a false event, and sites formed at routers that balance packet by packet. A check is now on the route, off it, or inconclusive, by `evidence.Read`.
Roll calls, sites and chores each had a rule of their own for a balancer's other way, and now ask `OtherWay`. Sites still read silence by their own rules.

[A tool](one-reading/sites.go.txt) printed each new site beside the simulator's truth for up to 200 of its paths, with the roll call that made it. Every finding below came from that.
It calls a site *sprayed* if most of its paths take the hop by turns, and *stale* if most never crossed it.

## Sites at balancers

Of 11 sprayed sites in [`sprayed.yaml`](one-reading/sprayed.yaml), 10 came of a roll call whose change looked nothing like a balancer's, so no sample was repeated. Several of those balancers were already known.
The call counted their other ways as moves on purpose, so that a way which fails is found.

- **The other way is a move only while no shard finds this way in use.** Shards count such samples apart, and the pool decides. When each shard decided, those that missed the hop by chance still made sites.
- **Moves at a hop that is in use are repeated,** ahead of other work. In the queue they came after the call had ended. A repeat that finds the old hop starts the test of a balancer.
- **A balancer's ways stay in one AS,** and the shard's memory of varying hops counts too. That is all that a new leader has once the pool's board has rolled over.
- **No site is implied at a known way.** The pool now remembers ways as long as the shards do.

Seeds 1 to 12, which were tuned on: 72 events. Each row includes those above. Any change reshuffles the runs, and one large wrong inference decides the last column.

| | Sprayed sites | Ways given up | Mean recall | Precision under 0.99 | Mean `detect_s` | `false_events` | `false_changed` | Never moved |
|---|---|---|---|---|---|---|---|---|
| Before | 11 | 75 | 0.83 | 22 | 15.1 | 0 | 6 | 3,000 |
| Each shard sets other ways aside, and repeats moves | 4 | 90 | 0.80 | 21 | 15.4 | 0 | 9 | 7,000 |
| The pool decides; repeats go ahead; a way needs two paths to be lost | 1 | 5 | **0.78** | 16 | **16.3** | **1** | 0 | **19,000** |
| Fewer repeats in narrow cells; ways stay in one AS | 1 | 3 | 0.83 | 16 | **16.2** | **1** | 2 | **24,000** |

Repeating in every cell seemed to take the budget of events at one vantage point. The false event is a wrong inference at an implied wide site, with no balancer in it.

## Ways that were given up

The guess was that a path which an event had moved ended the balancer for everyone. It was worse. One path that failed the test made the whole shard forget that the hop varies,
and had every vantage point test it. The test also ran for hops that were no balancer's, where a stale import had shifted behind one. So it spread: 95 in the second ten seconds of `bad-day.yaml` 62003, and 406 in the eighth.
Now one such path is only traced. A way is lost at one vantage point, once two of its paths have lost it.

| `bad-day.yaml` 62003 | Ended at | Sprayed sites | Ways given up | `false_events` | `false_changed` | What else was lost |
|---|---|---|---|---|---|---|
| Before | 165 s | not counted | not counted | 5 | 19 | `peering` has a precision of 0.94 |
| Each shard sets other ways aside | 100 s | 8 | 1,709 by 88 s | 1 | 0 | That event is `peering`: an implied wide site reported 335,000 paths that never moved |
| The pool decides; a way needs two paths | 125 s | 0 | 116 | 0 | 0 | **`shift` swallowed `peering`**, and `link` had a precision of 0.978 by other events' paths. Neither was traced |

## A lost way is a change

The known issue of paths that were `changed` and never moved was mostly the scorer's. Each path that was read had two ways, and a failure had taken out the one that it was stored on.
The scorer compared only the simulator's first way, so the loss of that one was a move, and the loss of the other a false answer. No probe can tell them apart.
They are now counted as `changed_by_lost_way`. The tables here give the sum, as it was before.

## Gathered stale imports

Stale imports gather on an origin's spare links, and a handful of samples all move. But nearly every such call also has samples that are plainly stale: excused, or alone in their origin.

| Sites of one origin, found from an import | Sites | An eighth or more of the samples were so |
|---|---|---|
| Stale, in `knownissues/stale.yaml` | 109 | 104 |
| Stale, at full size | 17 | 13 |
| True, in `crowded.yaml` | 37 | 5 |

Such a cell now opens no event, though it may join one. A wide cell needs half. On 32 seeds of `stale.yaml`, where a fifth of the imports are stale:

| | Stale sites | Sprayed sites | Events shown | `false_events` | `false_changed` |
|---|---|---|---|---|---|
| Before | 209 | 28 | 28 | 2 | 4 |
| All the above | 230 | 6 | 23 | 2 | 0 |
| And this | 36 | 3 | 21 | 1 | 1 |

With later changes to grouping and sampling, 4 of 78 seeds had a false event, which is no better than before.
So it spares probes, and hardly an event. Those that are shown are mostly a link that only imports ever had, and which looks just like one that failed before it was first probed.

## A black hole at one vantage point

On real servers one was first reported after 61 to 87 s. In cut-down runs nearly half the paths past its router had stayed, so it needed seven steady repeats, all from one shard.
A silent sample takes 2 s, its repeat 2 s more, and a call lasts 4 s. In `eval` they came just in time or not at all.
A sample that is silent three times, the destination included, now counts as steady. In a story the first site comes 6.3 s after the first trace, and came after 10.3 s.

That was not the main cause. In `eval` of `bad-day.yaml`, seed 6, the hole still took 46.5 s, and its first roll call began after 38 s. Its vantage point was busy with another event. Three changes were made together, and not measured apart:
a sample at another site that is silent to its destination is traced; a black hole no longer waits for a reroute's call at the same hop; and its sightings go first.

| Seed 6, which this was tuned on | Ended at | The hole's `detect_s` | Its recall | `false_events` | `false_changed` | Lowest precision | Highest `unmoved_peak` |
|---|---|---|---|---|---|---|---|
| Steady silences | 70 s | 46.5 | 0.25 | 0 | 0 | 0.998 | 0.006 |
| And those three | 55 s | 15.5 | 0.70 | **1** | 0 | 0.997 | 0.004 |

Both runs had the two patches of refusals and bursts, which were then taken out.
The false event has 634 paths, of which 3 never moved, and was not traced. Real servers were not tried.

## Stories on more seeds

| Story | Cause | Fix |
|---|---|---|
| Routers that disagree for a moment | One burst fell within that moment | None. [A second burst](one-reading/second-burst.patch) passed 50 seeds, but took the cost of a balancer of eight ways past its 3% of the probes |
| Stale imports that share a detour | One vantage point's cell had no stays, so its lone imports were not counted. Nor were those already traced | Both are |
| Hops that a ration hid | The watch took every spare reply | The search books further ahead |
| A cut behind rationed refusals | A path that fell silent one hop early was in no site. A trace that met the cut half way ended too late | A site past a router takes the first, and the second trace is ruled on from the route before both |
| A shift beyond a balancer | A wide cell was cleared by a few stays, so one origin was taken for the cause | It gets 24 samples in all |

**What failed.** Asking a cut's last hop again before sighting it. It passed the story of a site's cut on 50 seeds of 50, but a gateway that rations its replies then hid an outage of its whole site.
Without it that story fails on 3 seeds of 20, and two others of rationed refusals on 1 each. Sighting the cut after all, if a second trace ends at the same hop, was not tried.

## What is left

- The harder story of pooled classes fails because two vantage points with one AS path are each other's nearest witnesses. [A source for each](one-reading/source-by-vantage-point.patch) passed 20 plays of 20, where 4 of 10 failed under new leaders. Its cost in samples was not measured, so it is not merged.
- Paths behind rationed refusals still end a hop early. [Carrying the refusal into their second trace](one-reading/carry-refusals-later.patch) passes that known issue's test on 6 seeds of 6. But a half-mended outage then closed as undone on one of 30 seeds, so it is not merged.
- `failover.yaml` was not run. That a new leader's false events came of forgotten balancers is a guess.
- A stale import that differs only among varying hops is now corrected only if a second path has lost the way too.
