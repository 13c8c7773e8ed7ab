# A new leader traced paths that the last one had ordered

**Found by.** `changewatch bench scenarios/failover.yaml`, with [2 to 13 `reissued_probes`](../cost-of-the-fixes.md) in every run.

**How it showed.** Only as that count. `bench` now describes each repeat. [A small scenario](traces-repeated-across-failovers.yaml), with 15 kills in 150 s, shows them too.

**First cause.** A new leader kept off the paths in a prober's hand for 2 s, and off its requests for 4 s. An order may wait 6 s there before it begins.
The second trace was held back until the first ended, and began at once. Traces that were queued before the prober's first call ignored the hold altogether.

**Fix.** In every call, a prober names the traces of earlier terms that it has yet to finish. Their paths are busy until a call leaves them out, with no timer.
The one place that makes orders gives no trace of such a path. An operator's request waits, and any other task is told that its order was lost.
The timers remain for checks, and for probers of 0.3.0, which can still be given a repeat.

**Second cause.** After an undo, a sample of the event's paths is listed every 10 s, and those with no trace since are asked for. Only a trace from the 2 s before the list, or later, answered.
In a failover a result waits in the spool, and reading the list is slow. So a path was listed though it had been traced, and that trace was then too old to count.

**Fix.** Any trace since the undo answers. The other lists of alerts and windows still go by the 2 s. `bench` made none of those in the logged runs.

**A third, with no failover.** A request was ordered again 6 s after it was made, even if it had waited 5 s of those for the planner. The 6 s now count from the order.

**Tests.** `TestAPathIsNotTracedWhileAnEarlierLeadersTraceLasts`, `TestATraceThatWasQueuedBeforeItsProberCalledRepeatsNoneInHand`, `TestANewLeaderHearsOfAnEarlierOnesTraceUntilItHasTheResult`,
`TestAnyTraceSinceAnUndoAnswersForItsPath` and `TestARequestThatWaitedLongForItsOrderIsNotOrderedTwice`. What `bench` counts is unchanged.

**Cost.** One field in the prober's call, which older servers ignore. It is empty, and the queues are not gone through, except for some seconds after an election.
An operator's trace of such a path waits for the earlier one, which may be queued for 6 s.

**Runs** of the small scenario, with the check widened to every path, on an overloaded machine:

| | Before, 10 runs | With the first fix or all three, 11 runs |
|---|---|---|
| A trace begun while the last leader's was in hand | 4 | 0 |
| Two requests, one on each side of the second undo | 10 | 12 |

The second row has no repeats: the route had changed, and each undo wants a trace of its own. The check takes any two requests within 30 s, under two leaders, for one, so that scenario can still fail.
The second and third causes were read from pairs of requests under one leader. Neither was seen to trip the check.

**At full size the count remains.** Three runs of each, in turn on an idle machine, had 1, 1 and 16 before the fixes, and 0, 0 and 7 with them. Cores and latencies did not differ beyond their spread.
None of the 12 pairs that were printed overlapped. Each was two requests 12 to 27 s apart, and the first had been acknowledged within about 2 s. So none has the first cause, and the second is unlikely.
Eleven were for three destinations in one /24, from several vantage points. A guess, not checked: that prefix has one small event or round after another, and each undo has its paths traced.

## The cause at full size

Each requested trace now carries its errand (`probe.Errand`): an operator, a hint, an alert, or one round's undo. The prober's audit log has it, and `bench` prints it.

**The check.** It excuses a second trace only if the API shows that a round which reports the path was undone between the two. That clears a small scenario of three flaps, which had about 160.
It also got stricter. It looks at every path, where it took one in sixteen at full size. It counts pairs with another trace between them, and a second trace for one undo under any leader.
Following every path cost the run nothing that showed: 373 to 390 s against 379 to 414.

**The guess of two undos was wrong.** Runs of `failover.yaml` on 32 idle cores:

| Build | Paths checked | Seed: `reissued_probes` |
|---|---|---|
| `6b268367` | 1 in 16 | 73100: 0. 73101: **65**. 73102: 0 |
| `e97cde20` | all | 73200: **758**. 73201: 0. 73202: **14** |
| A draft of [paging by the set of cut paths](../set-of-cut-paths.md) | all | 73200: 0. 73101: 0 |
| That, with 35 s between a path's traces | all | 73200: 0 |

No run had a pair that an undo excused, and none broke one of the five promises. All twelve pairs that were printed were for the default rule `unreachable`, on one open event in each run.
The same few destinations were asked for again with each list, 10 s apart, under the same leader too. So it was waste that no election causes, and that the check sees only across one.
`digest` wants a path traced when a wave among its fellows has overtaken it. A guess: where paths waver, each batch of traces shows the next wave.

The draft asks for those traces only once an outage has paged. Its three runs are too few to call this mended: a seed does not repeat on real servers, and half of the earlier runs had 0 too.
An outage that has paged and wavers could still be traced every 10 s, so the 35 s are now kept, and before a second look at an open event's path too. No run showed their gain, and they can delay a closing by as much.
The second look at a path with no event still comes 5 s after the first trace. That would count if the first was asked for too, and an election fell between them.

## Six more seeds

`failover.yaml` on 32 idle cores, with the product of `fffe4b74`. That has paging by the set, the divided planner and pooled classes, but neither the new grouping nor `915b7cda`, which stops a new leader from repeating an alert's second look.

| Seed | `reissued_probes` | `reach_s` | `undo_s` | `false_events` | `longest_pause_s` | `longest_unplanned_s` | GiB |
|---|---|---|---|---|---|---|---|
| 74100 | 0 | **149** | **none** | 1 | 9.9 | 12.9 | 8.4 |
| 74101 | 0 | 4.7 | 3.8 | 5 | 1.7 | 8.5 | 9.1 |
| 74102 | 0 | 5.2 | 3.7 | 1 | 2.5 | 6.8 | 8.5 |
| 74103 | 0 | 4.3 | 5.7 | 7 | 3.5 | 7.4 | 9.3 |
| 74104 | 0 | **none** | **none** | 1 | 5.7 | 13.0 | 11.2 |
| 74105 | 0 | 6.3 | 5.7 | 6 | 1.1 | 7.0 | 8.8 |

None broke one of the five promises. The two slow runs had 94.5% and 97.6% of the paths at 120 s. The host took some CPU time from 74100, and none from 74104. The release did not run on these seeds, so they may be a regression.
An independent check of the checker planted 15 repeats. Like the old one, it misses the same hint or alert under one leader, and the same alert 30 s or more later. So a spacing of 35 s would give 0 by construction.
