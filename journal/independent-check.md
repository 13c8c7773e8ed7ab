# An independent check of the promises

The product's tests were written with the product, and share its blind spots. So [`audit/`](../audit/README.md) was written from the
promises, the manual and the API alone, without reading `internal/lab/promise`, `chaos` or `score`. Product code was read for the format of
the prober's audit log, for the lab's flags, and to find the cause of a breach once the record had shown it.

**At `676c0d4`, one of four runs passed every check.** The budget held in every run, no reader saw a route go back, no path was missing
from an account, and no server answered without a quorum. [Three faults remained](#what-remained), and are now fixed. The audit has not been run on those fixes.

## What is promised

| Promise | Checks |
|---|---|
| 1. Acknowledged means saved | a: an acknowledged import is in every later history, and in a restored backup. b: an acknowledged trace is in the final history. c, d, e: a read shows every route, confirming probe and exclusion acknowledged before it. f: the cluster recovers from each fault, operators' commands succeed, and nothing exits by itself. |
| 2. Order | a: a history is in time order, each row once, though imports are late or sent twice. b: a row once seen stays. c: no reader, at any server, sees an older route after a newer. d: a served route is the history's route of its time. e: a future-dated import is refused. f: an event keeps its id, and its rounds only advance. |
| 3. The budget | a: no sliding second is over the budget less one. b: no second holds packets of two probers. c: a cut-off prober stops within 8 s. d: so do probes after an exclusion or a pause. e: no order is carried out twice. f: a hop called measured answered on the wire at that time. |
| 4. No path is dropped | a: counts add up, and a path is listed once. b, c: every path across an event's leads, or a change's zones, is in its account. d: none is pending for over 30 s. e: every change gets a fate. f: work deferred for an offline prober is taken up. g: `changed` and `unchanged` rest on a probe of that path in that round. h: a membership followed through the faults equals a fresh listing. |
| 5. Nothing stale is current | a: `as_of` is within 10 s. b: a server without a quorum refuses. c: an unheard vantage point's routes are not current. d: nor is a route that a saved probe contradicts. e: `Trace` returns a new route. f: a trace that skipped the contradicted hop does not make a route current. |

## Method

The built program, from a clean export, runs as 3 or 5 servers, 12 probers at 50 probes a second, and a simulator. A link flaps six times
and another fails, under about 350 calls a second. The [README](../audit/README.md) lists the faults. A run records about 120,000 calls,
12,000 imports, 200,000 probes on a tap of its own, and 130,000 acknowledged results. The machine was busy with other work.

Each check must have cases to look at, and must notice a breach planted in a copy of that run's record. In every judged run, all did.

## Every run

| Commit | Servers, seed | Checks that failed, with their counts |
|---|---|---|
| `673cf3c` | 3, 1 | 5d: 201 of 4,421 |
| | 5, 2 | none |
| `aac5224` | 3, 3, upkeep | 5a: 212; 5d: 51 |
| | 5, 4, upkeep | 1b: 1; 2a: 1; 3f: 2; 4g: 22; 5a: 302 |
| `785aa03`, with 5f new | 3, 1 | 5d: 49; 5f: 123 |
| | 5, 2 | none |
| | 3, 3, upkeep | 4g: 2; 5d: 3; 5f: 145 |
| | 5, 4, upkeep | 1f: 1; 3f: 10; 5f: 54 |
| `676c0d4` | 5, 2 | **none** |
| | the other three | not judged: the machine's disk filled, which tore the probers' audit logs. They were run once more, below. |
| | 3, 1 | **5d: 5 of 4,434; 5f: 35 of 40,909** |
| | 3, 3, upkeep | **1f: 1; 5f: 23 of 39,882** |
| | 5, 4, upkeep | **1b: 1 of 8,452; 2d: 1 of 87,124; 5f: 3 of 47,813** |

## What remained

- **A late trace can make the history contradict a saved one** (1b, 2d; promises 1 and 2). Two traces agreed with a path's detour, so neither
  made a row. Three minutes later an earlier trace, with the old route, arrived from a spool. The history then gave the old route until the
  second of the two, 11 s past the first, which had been acknowledged and served. The current route was right.
- **Only the latest doubt about a route counts** (5d, 5f; promise 5). When two TTLs were contradicted and one agrees again, the route is current
  though the other was never asked again. All 61 reads in 5f are of this kind. So, it seems, are the five in 5d, where later probes of other
  TTLs agreed. The link had probably come back; the audit does not know the true routes.
- **`backup` refuses during an election** (1f). It gave up 1.1 s after a server was killed, where the manual says that a server waits 4 s.
  It happened in two of six judged upkeep runs. No answer is wrong.

`dc45c5d` fixed the first two (`TestLateTraceHoldsOnlyUntilTheNextRepeat`, `TestEachContradictedTTLMustBeSettled`), and `1cf8d56` the third
(`TestBackupWaitsForALeader`).

## What it found that did not recur at `676c0d4`

- **Convergence taken for balancing by packet** (5d). One trace during a second of convergence marked core hops as alternatives for ever. When one
  of them then failed, routes through it were served as current for three minutes, until the run ended. The network has no such balancer.
- **A trace that never asked the doubted hop cleared the doubt** (5f: 103 reads at `785aa03`), so a wrong route was current for up to 24 s.
  Once, a second trace of the same millisecond showed the change and was filed as late (1b, 2a).
- A history row made by a late trace called carried hops measured (3f).
- Paths counted as verified by probes from before their round began (4g).

## Where the check was wrong

5a first held `as_of` to the true time. When all servers return with their clocks behind, it resumes from the log, and was 14 s early for under
0.7 s. The manual allows that, and it errs on the safe side. Now `as_of` may be that early only until the servers are ready, and no route may be
current with such an `as_of`. The change was reviewed by someone who had not written it. 5f asks more than `storage.md` first promised, which let any trace settle a doubt.

## Tests that were relaxed after a failure

These were reviewed by reading: the planner's from their code, the seeded simulation's from [its journal](cluster-simulation.md) only.

| Change | Verdict |
|---|---|
| A slow disk lasts 14 s at most; the final audit waits for faults to end | Sound: recovery is promised only after a fault. Longer stalls are now untested. |
| New servers are told of a running one | Sound: it is the manual's procedure. |
| A reported path may keep its old route if that is not current | Sound for promise 5. It no longer shows that such paths are traced in the end. |
| The failover test counts only the new term's verifications | Sound: the old term's are orders in hand, and the test for repeated ids covers all terms. |
| A settled event's routes get 30 s to be true | Acceptable, but it should also demand that they are not current meanwhile. |
| The second-event test exempts traces that straddle the failure | **Too loose.** It drops every path with a trace begun in that half second, with no cap, and checks nothing else of them. They should still have to end on the true route. |
| `dtrack` must beat `sweep`, not double it | Weaker: a margin of one change passes. It guards a baseline, and no promise. |
| `why` may give any rank | Weaker: a wrong rank passes. It guards no promise. |

## Not checked

Power loss and missing syncs, full or damaged disks, whether events are found or inferences true, TLS and tokens, alerts, the web page, IPv6,
per-packet balancers, and full size. The [README](../audit/README.md#what-it-does-not-check) has the whole list. Acknowledgements of probe
results are taken from the prober's own log. Twelve judged runs of eight minutes say little about rare faults.
