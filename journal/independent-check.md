# An independent check of the promises

The product's tests were written with the product, and share its blind spots. So a separate model wrote [`audit/`](../audit/README.md) from the
promises, the manual and the API alone, without reading `internal/lab/promise`, `chaos` or `score`. After the planner was rewritten, another separate
model added eight checks, ran it again and reviewed the changed tests. Product code was read for formats and flags, and to explain a breach.

**At `d36d51a`, three of five runs passed all 47 checks, and none found a breach of promises 1, 2 or 3. In one, detours were served as current after
their event was undone (5h; promise 5). In another, a change's account lacked one path (4c; promise 4).**
[The last runs](#the-last-runs) and [the sixth check](#the-sixth-check) say what failed. Another gap in promise 5 remains that no run has shown: a contradicting probe
raises no doubt if a trace from 3 s or more after it was stored first.

## What is promised

| Promise | Checks |
|---|---|
| 1. Acknowledged means saved | a: an acknowledged import is in every later history, and in a restored backup. b: an acknowledged trace is in the final history. c, d, e: a read shows every route, confirming probe and exclusion acknowledged before it. f: the cluster recovers from each fault, operators' commands succeed, and nothing exits by itself. |
| 2. Order | a: a history is in time order, each row once, though imports are late or sent twice. b: a row once seen stays. c: no reader, at any server, sees an older route after a newer. d: a served route is the history's route of its time. e: a future-dated import is refused. f: an event keeps its id, and its rounds only advance. g: a route in an event is the history's, or is labelled predicted. h: a watch of the events, resumed through the faults, ends as a fresh listing. |
| 3. The budget | a: no sliding second is over the budget less one. b: no second holds packets of two probers. c: a cut-off prober stops within 8 s. d: so do probes after an exclusion or a pause. e: no order is carried out twice. f: a hop called measured answered on the wire at that time. g: a predicted route's checked hop answered on that path. |
| 4. No path is dropped | a: counts add up, and a path is listed once. b, c: every path across an event's leads, or a change's zones, is in its account. d: none is pending for over 30 s. e: every change gets a fate. f: work deferred for an offline prober is taken up. g: `changed` and `unchanged` rest on a probe of that path in that round. h: a membership followed through the faults equals a fresh listing. i: in the end no path of an old event waits for budget. j: `changed` rests on a reply that differs from the old route served with it. k: `unchanged` rests on a reply, not on silence. |
| 5. Nothing stale is current | a: `as_of` is within 10 s. b: a server without a quorum refuses. c: an unheard vantage point's routes are not current. d: nor is a route that a saved probe contradicts. e: `Trace` returns a new route, current or not. f: a trace that skipped the contradicted hop does not make a route current. g: nor is a route current that is inferred to have moved. h: nor is the detour of an undone event, until it is traced. |
| [Alerts](../docs/alerts.md) survive failover | 6a: a notice keeps its contents when sent again. b: an alert opens once and closes once, in order. c: a large event has an alert, and the webhook heard of it. |
| [Lists](../docs/api.md#long-lists), restarts and upgrades | 7a: a stream or its pages list every path once, at any server and through faults. b: at rest, every server's streams equal the pages. c: routes, history and closed events are the same after all servers are killed or upgraded, and an open event keeps its paths, the verified ones with their states. d: `unchanged` rests on a reply from the old route served with it. |

The documents promise more, which this does not check:

| Page | Promise |
|---|---|
| [Guarantees](../docs/guarantees.md) | Promise 1 holds through power loss. A full or damaged disk stops a server, and a full spool stops a prober. |
| [Planner](../docs/planner.md) | A hop gets no more checks than its cap. The watch gets a fifth of the budget. Inferred paths are about 99.5% right. An event closes as `undone` when its paths return. |
| [Alerts](../docs/alerts.md) | Notices are signed, Alertmanager is told, and a maintenance window raises no alert. |
| [Security](../docs/security.md) | Beyond loopback all is TLS. Roles hold, revoked credentials stop working, and no log or backup holds a secret. |
| [Storage](../docs/storage.md), [files](../docs/files.md) | History is kept for 30 days. An export imported again loses nothing. |
| [API](../docs/api.md) | The limits on calls hold, and the Go client waits its turn at one. A membership update without `more` leaves a copy whole; 4h compares only the last. |
| [Web page](../docs/web.md) | A view turns grey after 10 s without an answer. |
| [Benchmarks](../docs/benchmarks.md) | How soon and how fully events are found. |

Nor does it run IPv6, per-packet balancers or full size; the [README](../audit/README.md#what-it-does-not-check) has the whole list.
Acknowledgements of probe results are taken from the prober's own log. Some sixty runs of eight minutes say little about rare faults.

## Method

The built program, from a clean export, runs as 3 or 5 servers, 12 probers at 50 probes a second, and a simulator. A link flaps six times
and another fails, under about 450 calls a second. The [README](../audit/README.md) lists the faults. A run records about 160,000 calls,
12,000 imports, 210,000 probes on a tap of its own, and 140,000 acknowledged results. Up to five runs shared eight to twelve cores.

Each check must have cases to look at, and must notice a breach planted in a copy of that run's record. A run has few events, so 2h, 4h, 4i and
the alert checks have few cases. The seed does not fix the timing, so a seed that passes after a fix is weak evidence for that fix.

## The last runs

`d36d51a` keeps a detour in doubt if its trace was made before the undo, and counts returns in a row by turns. Both faults are from the sixth check, and each has a test.
The author of those fixes then ran the same audit, with the same seeds and flags.

| Servers, seed | Checks that failed |
|---|---|
| 3, 611; 5, 622; 3, 623, upkeep | none |
| 5, 612, upkeep | **5h: 20 of 3,391** |
| 3, 624, rolling upgrade | **4c: 1 of 200** |

- **5h has another cause.** The three reads that were looked at are of one vantage point, 5 to 11 s after the closing. Their traces were 15 to 36 s older than it. Not traced.
- **4c:** the account of one change listed 477 paths and lacked one. Not traced.
- **A test failed once in CI** beside those runs, under the race detector: `TestDeferredPathsAreListedWithTheirReasonsAndTakenUp/zones` gave up waiting for excluded paths.
  It brings a prober back straight after adding an exclusion, so a path may have been probed before the exclusion took hold. Not proved, and the test is unchanged.

## The sixth check

It repeated the fifth check's last five runs at `a30caaa`, with the same seeds and flags, and reviewed the last three commits.
Only 7c had changed. Every run is listed, and each caught all 47 planted breaches. 4j, 6a and 6c never failed.

| Servers, seed | Checks that failed, with their counts |
|---|---|
| 3, 611 | **5h: 5 of 1,075**, of two paths |
| 5, 612, upkeep | **none** |
| 5, 622 | **4i: 2 of 4** |
| 3, 623, upkeep | **none** |
| 3, 624, rolling upgrade | **4i: 2 of 4; 7c: 3 of 50,946**, of one path |

### What remained at `a30caaa`

- **A trace that is on its way when an event is undone can leave the detour current** (5h; promise 5). Both traces confirmed the detour, 0.04 and 0.5 s before the event closed,
  and were acknowledged 0.4 and 0.2 s after it. They seem to clear the doubt that the closing raised. One path was still current 46 s later.
  No probe had contradicted either route, and the audit does not know the true ones. [Storage](../docs/storage.md#when-an-event-closes) says that such a route is not current.
- **A `changed` path of an open event lost that state in a restart** (7c), with probing paused. It stayed listed. Its new state is not on record, and the cause is not known.
- **A few paths still wait for `budget` at the end** (4i): 1 to 11 in an event. Two from the fifth check were looked at. Probes had contradicted their routes,
  and neither was traced in the last 110 s. So they seem to wait for a trace. That is not proved.
- **A closed event's old route can still turn into a prediction.** No run showed it this time. It is among the [limits of storage](../docs/storage.md#limits).
- **`6963188` can serve a wrong old route in a rare case.** It takes any return that follows a return for a move. If a path goes away, back, away and back,
  and the last three are ruled returns, the real return counts as a move too. If a hop of the detour is also a lead, the old and new routes are then served swapped.
  A unit test showed that, and the code before gave the right old route. No run showed it.
- A build from before `4722148` still puts spaces in a notice, so a rolling upgrade from `2690e64` may still fail 6a.

### Is 7c strict enough?

**It is sound and can fail, but it is narrower than its first form, and leaves gaps.** No page promises that an open event's inferences survive a restart, so that form asked too much.
The present one covers what promise 4 says of a failover: no path is lost. It also keeps `changed` and `unchanged`.
Against a mock server it flagged a lost path and the loss of either state, and it failed in a real run. Its planted breach tests only the verdict, not the comparison.

It does not notice these changes to an open event in a restart:

- A path becomes `changed` or `unchanged` with no new probe. The [planner's page](../docs/planner.md#inference) says that an inferred path is never shown as verified.
- A deferred path loses its reason, as when `no_answer` or `superseded` turns into `inferred_unchanged`. So it would miss the bug that `59880ad` fixed, which came with no test.
- A verified path's measured old or new route differs. No page rules that out.

## The fifth check

It added 5h, 7a to 7d, a minority that runs only in snatches, and upgrades from `2690e64`. Every run is listed. 7a and 7b never failed.

| Commit | Servers, seed | Checks that failed, with their counts |
|---|---|---|
| `ef7cf7c`, with the 42 old checks | 3, 501; and 3, 503, upkeep | none |
| | 5, 502 | 4i: 2 of 5; 6a had no case |
| | 5, 504, upkeep | 6a had no case |
| `ef7cf7c`, with 7a to 7d | 3, 505 | none |
| | 3, 506, upgraded at the end | 7c, first form: 156. Before the upgrade, 4i: 2 of 2; 7d: 33 of 14,553 |
| | 3, 507, upkeep, rolling upgrade | 7c, first form: 75; 7d: 2 of 4,573 |
| `084b731` | 3, 601 | 5d: 5 of 2,715; 7c, second form: 39 |
| | 5, 602 | none |
| | 3, 603, upkeep | 5d: 1 of 12,272; 7c, second form: 363 |
| | 5, 604, upkeep | 7c, second form: 60 |
| `084b731`, with 5h | 3, 611 | 5h: 38 of 984; 7c: 3 |
| | 5, 612, upkeep | 5h: 417 of 2,853 |
| | 5, 613, upgraded at the end | 7c: 75. Before the upgrade, 4i: 1 of 3; 5f: 1; 7d: 32 of 14,004 |
| | 3, 614, rolling upgrade | 4i: 1 of 4; 5h: 11 of 315; 6c: 1; 7d: 2 of 10,831 |
| `305272d` | 3, 611 | **7c: 3**, of one path |
| | 5, 612, upkeep | **4i: 1 of 3; 4j: 20 of 24,467**; 6c: 1; 6a had no case |
| | 5, 622 | **4i: 2 of 3**; 6c: 1 |
| | 3, 623, upkeep | **none** |
| | 3, 624, rolling upgrade | **6a: 3 of 16** |

### What remained at `305272d`

- **A few paths still wait for `budget` at the end** (4i): 2 to 5 in an event. They are deferred with a reason, so promise 4 holds.
- **An event can serve the wrong old route** (4j). One path, read 20 times, was `changed` though nothing differed from that route. Its move onto the detour had been ruled a return,
  right after a real return. `6963188` fixed it, and `TestAMoveThatWasRuledAReturnIsNotServedAsTheOldRoute` fails without that.
- **A closed event's old routes are not fixed** (7c). When an open event comes to report the path, a measured old route can turn into a predicted one, labelled so.
- **A notice that two builds send differs in its spaces** (6a), because `protojson` varies them on purpose. Its id and contents are the same. `4722148` compacts the JSON.

### What was fixed

- **The detour of an undone event was served as current** (5h; promise 5), with no fault at all, if a trace in a later round had only confirmed it.
  Such a path could also be shown as `unchanged` when it had moved (7d). Neither showed at `305272d`, after `cfc9422`; 5h failed again in the sixth check.
- **A spooled trace became current over a newer probe that contradicted it** (5d, seed 603; promise 5). `305272d` fixed it.
- Paths first routed after the last rebuild of a tree waited minutes for `budget` (`3b7376b`).
- A new leader turned `no_answer` and `superseded` into `inferred_unchanged` (`59880ad`).
- Pebble ignored the zstd setting on amd64, and `084b731` dropped it.

### Where the check was wrong

- 7c first wanted an open event to be the same after a restart, and then all but its reasons for deferral. But a new leader judges paths anew without a probe,
  which no page rules out. Its third form asked only that they stay listed, and 7b runs again after the restart. `a30caaa` tightened that, and the sixth check [reviewed it](#is-7c-strict-enough).
  By no form did a current route or a history row differ.
- The three failures of 6c came from listing the alerts before the new last restart, during which one closed. They are now listed after it. The sixth check used that order.
- With seed 601, 5d lacked a probe that the tap shows agreeing, 43 ms before its prober was wiped. It was probably saved and never logged. The check is unchanged.

### Tests changed from `2690e64` to `305272d`

None was removed, and none is less strict.

| Change | Verdict |
|---|---|
| The planner's rationed routers have a quota | As strict: at one a second it answers as before. |
| The route set's model changes paths while a checkpoint is written | Stricter. |
| The seeded simulation can stall an applier | It only gains a fault, two tests and a broken build. |
| The scorer's account of zones | Only a message changed. |
| The client, event, link, planner, prober, query, route and shard tests | They only gain cases or follow a new field. |

## The fourth check

It repeated the runs after the last fixes, with the checks unchanged. Every run is listed, and each caught all 42 planted breaches.

| Commit | Servers, seed | Checks that failed |
|---|---|---|
| `34e6838` | 5, 104 | none |
| | 3, 311, upkeep | none |
| | 3, 421 | none |
| | 5, 422, upkeep | none |
| `c8ca821` | 5, 104 | none |
| | 3, 311, upkeep | none |

**The looser 3g is sound.** The API says only that the hop answered "a probe on this path". The first form asked for more than that, and the second
still does. With every reply dated an hour earlier, it flags over 99% of its cases. In two records, all 5,291 such hops had also answered at that very TTL,
which 3g does not ask. It is narrower than the API in reach: it reads `GetRoute` and `Trace`, but not an event's paths, and no hop labelled carried.

### What was fixed

- **A probe that a trace overtook** now raises a doubt (`34e6838`; 5f). Its test fails without the fix.
- **So does an overtaken trace** (`c8ca821`). A unit test showed that gap; no run did.
- **A predicted hop could be labelled carried** in an event's new route, if the old route was predicted too (`c8ca821`). It was found by reading, and has no test.
- **A shown event could be merged into a hidden one** (`34e6838`). The property test fails without either half of the fix at 30,000 cases, but passed without each at its default count.
- The rule for old routes now has a case that fails without its guard on doubts.

### What remains

- **A contradiction that is 3 s or more older than the stored trace raises no doubt** (promise 5), even if that trace carried the hop over. In the other order it does.
  A unit test shows it, and an old prober's spool could cause it. Of an overtaken trace, only the first differing hop is heeded.
- An overtaken reply from the old route puts a newly traced route in doubt until that TTL is asked again, which the planner does after 8 s. That errs on the safe side.
- The last three points that [remained at `ce81995`](#what-remained-at-ce81995) have no fix. 4i did not fail again.

## The third check

None of its twelve runs lost an acknowledged write, exceeded a budget, let a reader see a route go back, left a path out of an account, or answered without a quorum.
Reading the documents again added 3g and 4k, and made 5e hold for answers that are not current. The first six runs were judged by 4k and 5e
afterwards; their records lack what 3g needs. Two runs shared six cores of a busy machine. Every run is listed.

| Commit | Servers, seed | Checks that failed, with their counts |
|---|---|---|
| `01e8d4a` | 5, 104 | 5d: 1 of 6,512 |
| | 3, 109 | 4j: 6 of 9,434, of one path; 4i: 2 of 4 |
| | 5, 108, upkeep | none |
| | 5, 202, upkeep | none |
| | 3, 311, upkeep | 4j: 79 of 6,992, of 13 paths |
| | 5, 312 | none |
| | 3, 313 | none; but 2 of 3,191 by the first form of 3g |
| | 5, 314, upkeep | none |
| `ce81995` | 5, 104 | **5f: 2 of 45,210**, of one path |
| | 3, 311, upkeep | **none**; but 1 of 2,300 by the first form of 3g |
| | 3, 109 | **none** |
| | 5, 315 | **none** |

3g first wanted the reply to be newer than the measured route. The API promises only a probe on that path, and a trace that carries a hop does not
settle it. So 3g now wants the reply to be newer than the last trace that asked that TTL. The model that wrote the check made this change, and the fourth check reviewed it.

### What remained at `ce81995`

- **A contradicting probe is dropped if a trace overtakes it** (5f; promise 5). Its reply took 187 ms. Meanwhile a trace that asked only one other TTL
  was stored, so the probe counted as late and raised no doubt. The route was still current 11 s later. Routers were probably converging, since that TTL agreed again after 16 s.
- **Paths can wait for `budget` while there is some** (4i). Seven paths of a duplicate event waited for the run's last 18 s, though one of them was probed
  nine times at the telling TTL meanwhile. One path of another event waited 5 s. The cause is not known. They were deferred with a reason, so promise 4 holds.
- **A lasting failure can still be closed as `undone`**, as with seed 311 at `01e8d4a`. The [planner's limits](../docs/planner.md#limits) say so, and no check looks for it.
- 4j does not judge a path whose old route is predicted. One such was seen as `changed` from a route that it never had, and was `unchanged` 15 s later.

### What was fixed

- **One convergence was taken for a per-packet balancer** (5d; promise 5). A TTL drew four hops in one second, and never went back to one. Probes behind
  those hops then raised no doubt, and a detour was current 4.6 s after it was contradicted. `5e6cfbe` counts only switches back to an earlier hop.
- **A changed path was served with its detour as the old route** (4j). An earlier event had taken its change, and the old route was chosen at each read by
  a cause that drifts. `ce81995` goes by the leads. The checker drafted that fix, and tried it on copies of the failed runs' disks: it put right all that 4j would flag there,
  and gave one other path, of 1,307, a doubtful old route.

### Tests changed from `a798d58` to `ce81995`

No limit, timing, workload or seed was relaxed.

| Change | Verdict |
|---|---|
| `TestAnUndoDuringAFailoverIsNoticed` has a hundred elections | Stricter, with the same 15 s. It fails without its fix. |
| New tests of an early mover, a wrong prediction, a round that passed unseen and an overtaken update | Each fails without its fix. |
| `ce81995` replaced the test that `5e6cfbe` had added for old routes | **Narrower.** The rule that it tested is gone, but no case now shows a path that must keep its old route. Without the new rule's guard on doubts, the shard and query tests still pass. |
| The scorer's account of late changes | Sound, as the second check found. |
| The audit, and the client, query, detour, event, prober, server and command-line tests | They only gain cases, follow a new argument, or lock a test's clock. |

## The second check

| Commit | Servers, seed | Checks that failed, with their counts |
|---|---|---|
| `be896a7`, with the 32 old checks | 3, 101 | 4h had no case, since no event was left open |
| | 5, 102, upkeep | none |
| `be896a7` | 3, 103, upkeep | none |
| | 5, 104 | 4j: 47 of 6,634 |
| `036256c`, the old planner, to compare | 5, 104 | 4j: 170 of 7,418; 2h: 1 of 5; 4i: 1 of 3. The breach planted for 2h fell on the real one and was missed; the plant now avoids that. |
| `ed2590f` | 5, 105 | none |
| | 3, 106, upkeep | 5d: 15 of 6,192; 5f: 28 of 47,628 |
| | 3, 107 | none |
| `3fd90cf` | 5, 104 | 4j: 3 of 6,776 |
| | 5, 108, upkeep | 4j: 15 of 5,525; 6a had no case |
| | 3, 109 | 4j: 9 of 10,396 |
| `a798d58` | 3, 106, upkeep | **none** |
| | 3, 201, upkeep | **none** |
| | 5, 202, upkeep | **4j: 2 of 7,213**, both of one path |
| | 5, 203 | **none** |
| | 3, 204 | **none** |

### What remained at `a798d58`

- **A path can be `changed` in an event on the evidence of an earlier change** (4j; promise 4's "verified"). Something else had moved the path, and it
  had been traced on its new route. A later event or round then lists it as `changed`, though every probe agrees with the old route served beside it.
  The planner seems to hold the probe against a route from before both. It showed in 6 of the 14 runs that had this check, and in the old planner too.
  Since `3fd90cf` it has been one to three paths in a run, in the sample that is read. The paths' own routes and histories broke no check.
- **A lasting failure can be closed as `undone`.** With seed 101, two unrelated links failed 4 s apart, about when all servers were down. They became one round of
  one event, which stayed open through two more flaps. It closed as `undone` while probing was paused and one link was still down, and that link's 286 paths
  were left with no open event. This was seen once, at `be896a7`. No check looks for it, and it breaks none of the five promises.
- **A watch can miss an event's last counts** (2h). `WatchEvents` passes on changed counts only while the event is open, but the ledgers close a moment later.
  It was seen once, at `036256c`, and that code is unchanged.

### What was fixed

- **Two flaps of a link were taken for a per-packet balancer** (5d, 5f; promise 5). Two traces, 49 s apart, each ran while routers converged and heard the same
  three at one TTL. Contradicting probes behind that hop then raised no doubt, and one route was still current 64 s after its contradiction. `b9a2a29` asks the TTL again first.
- **An undone event's detour was served as the next round's old route** (4j). `3fd90cf` fixed it.
- **A report sent twice could make a second event.** A changed test hid this; see below. `4f8bda4` fixed it.

### Tests changed from `036256c` to `99e3cd0`

| Change | Verdict |
|---|---|
| `TestANewLeaderTakesUpAnEventOnADetourInSlices`: 160,000 destinations for 30,000 | **Weaker.** With slicing switched off it passed, where the old test failed. It now has 320,000 and the same limits, and fails without slicing. That is as strict. |
| The event tests' sightings are all wide | **Weaker.** The property tests no longer met an event of one origin. With both kinds drawn, the test of resent reports failed in 3 of 4 long runs. They are now drawn, and 100,000 cases pass. |
| The same, in the fixed cases | Narrower, by design. Three of them fail for sightings of one origin each, which the planner now keeps apart. |
| "One origin from another side" is a test of its own | As strict, and it also checks the event's id and origin. |
| The narrowing test marks its sightings as typical; a note names a destination | As strict. They follow new fields. |
| The rolling restart waits for `(catching )?up` | As strict. The old pattern matched "catching up" too, so the next server goes as early as before. |
| The set-up waits for three servers that are `up` | Sound: it is the manual's step, and is stricter about `status`. Commands sent while a new cluster still catches up are no longer tried. |
| The flap and maintenance tests run in parallel | As strict. No limit or assertion changed. |
| The Alertmanager test waits 2 ms between looks | Sound. The product drops a look that is no later than the last, on purpose, so the test was wrong. |
| The `promtool` step is a subtest | As strict. Without the tool, only that step is skipped. |
| The scorer audits a change after its event's end by that change's account | Sound: a closed ledger cannot hold later paths. For those it compares counts and not paths, as for other zones. Three new cheats pin it. |
| The client, ledger, lists, `analyze`, query, kernel, command-line, planner, shard and seeded simulation tests | They only gain cases or follow a renaming. |

## The first check

It had 32 checks. At `676c0d4`, one of four runs passed them all. In every judged run each check had cases, and caught its planted breach.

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

### What remained at `676c0d4`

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

### What it found that did not recur at `676c0d4`

- **Convergence taken for balancing by packet** (5d). One trace during a second of convergence marked core hops as alternatives for ever. When one
  of them then failed, routes through it were served as current for three minutes, until the run ended. The network has no such balancer.
- **A trace that never asked the doubted hop cleared the doubt** (5f: 103 reads at `785aa03`), so a wrong route was current for up to 24 s.
  Once, a second trace of the same millisecond showed the change and was filed as late (1b, 2a).
- A history row made by a late trace called carried hops measured (3f).
- Paths counted as verified by probes from before their round began (4g).

### Where the check was wrong

5a first held `as_of` to the true time. When all servers return with their clocks behind, it resumes from the log, and was 14 s early for under
0.7 s. The manual allows that, and it errs on the safe side. Now `as_of` may be that early only until the servers are ready, and no route may be
current with such an `as_of`. The change was reviewed by a separate model. 5f asks more than `storage.md` first promised, which let any trace settle a doubt.

### Tests that were relaxed after a failure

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
