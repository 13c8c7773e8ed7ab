# An independent check of the promises

The product's tests were written with the product, and share its blind spots. So a separate model wrote [`audit/`](../audit/README.md) from the
promises, the manual and the API alone, without reading `internal/lab/promise`, `chaos` or `score`. After the planner, the ledgers, the catalog and the replicas
were rewritten, another separate model added six checks, ran it again and reviewed the changed tests. That one also made six of the fixes, so those had no outside check of their own.
A third, which made no fix, repeated all that in [the eighth check](#the-eighth-check), and a fourth in [the ninth](#the-ninth-check).
[The tenth](#the-tenth-check), [the eleventh](#the-eleventh-check), [the twelfth](#the-twelfth-check) and [the thirteenth](#the-thirteenth-check) are of format 3, and used another harness.

**At `b595929`, four runs, of 3 and of 5 servers, found no breach in 54 checks.** In the two of upkeep, three checks had no case.
Two upgrades from 0.1.0 changed nothing that the audit compares, but for adding the field `rounds`. Later runs, at `ddcd2f6` and `536944f`, found the same.
The audit does not know the true routes. For the runs against those, see [a second look](second-look.md#the-runs-after-it).

## What is promised

| Promise | Checks |
|---|---|
| 1. Acknowledged means saved | a: an acknowledged import is in every later history, and in a restored backup. b: an acknowledged trace is in the final history. c, d, e: a read shows every route, confirming probe and exclusion acknowledged before it. f: the cluster recovers from each fault, operators' commands succeed, and nothing exits by itself. g: both ends of a cut link go on reading and saving. |
| 2. Order | a: a history is in time order, each row once, though imports are late or sent twice. b: a row once seen stays. c: no reader, at any server, sees an older route after a newer. d: a served route is the history's route of its time. e: a future-dated import is refused. f: an event keeps its id, and its rounds only advance. g: a route in an event is the history's, or is labelled predicted. h: a watch of the events, resumed through the faults, ends as a fresh listing. |
| 3. The budget | a: no sliding second is over the budget less one. b: no second holds packets of two probers. c: a cut-off prober stops within 8 s. d: so do probes after an exclusion or a pause. e: no order is carried out twice. f: a hop called measured answered on the wire at that time. g: a predicted route's checked hop answered on that path. |
| 4. No path is dropped | a: counts add up, and a path is listed once. b, c: every path across an event's leads, or a change's zones, is in its account. d: none is pending for over 30 s. e: every change gets a fate. f: work deferred for an offline prober is taken up. g: `changed` and `unchanged` rest on a probe of that path in that round. h: a membership followed through the faults equals a fresh listing. i: in the end no path of an old event waits for budget. j: `changed` rests on a reply that differs from the old route served with it. k: `unchanged` rests on a reply, not on silence. l: `changed` stays, with its old route and proof. m: `unchanged` can only become `changed` or `inferred_changed`. n: a closed round is frozen. o: a proof is a reply or a saved trace on that path. |
| 5. Nothing stale is current | a: `as_of` is within 10 s. b: a server without a quorum refuses. c: an unheard vantage point's routes are not current. d: nor is a route that a saved probe contradicts. e: `Trace` returns a new route, current or not. f: a trace that skipped the contradicted hop does not make a route current. g: nor is a route current that is inferred to have moved. h: nor is the detour of an undone event, until it is traced. i: nor is a new route that only one trace has seen. |
| [Alerts](../docs/alerts.md) survive failover | 6a: a notice keeps its contents when sent again. b: an alert opens once and closes once, in order. c: a large event has an alert, and the webhook heard of it. d: a notice is signed. |
| [Lists](../docs/api.md#long-lists), restarts and upgrades | 7a: a stream or its pages list every path once, at any server and through faults. b: at rest, every server's streams equal the pages. c: routes, history and closed events are the same after all servers are killed or upgraded, and an open event keeps its paths, the verified ones with their states. d: `unchanged` rests on a reply from the old route served with it. |

The documents promise more, which this does not check:

| Page | Promise |
|---|---|
| [Guarantees](../docs/guarantees.md) | Promise 1 holds through power loss. A full or damaged disk stops a server, and a full spool stops a prober. It holds with `--replicas`. `salvage` rescues a lone survivor. |
| [Operations](../docs/operations.md) | A slow server leads nothing. A panic restarts only the planner. Failover takes about a second. `/readyz` and the metrics are true. Another cluster's directory is refused, and so is a rolling upgrade from 0.1.0. That release's probers work with later servers. |
| [Planner](../docs/planner.md) | A router gets no more aimed probes than its cap. An event closes as `undone` when its paths return, and only then. Every path is checked within `recheck_bound_s`. |
| [Alerts](../docs/alerts.md) | Alertmanager is told, even after being away. A maintenance window raises no alert for a reroute. |
| [Security](../docs/security.md) | Beyond loopback all is TLS. Roles hold, revoked credentials stop working, and no log or backup holds a secret. |
| [Storage](../internal/store/README.md), [files](../docs/files.md) | A broken route, or a detour that is traced after its undo, stays in doubt for a time. History is kept for 30 days. An export imported again loses nothing. |
| [API](../docs/api.md) | The limits on calls hold, and the Go client waits its turn at one. A membership update without `more` leaves a copy whole; 4h compares only the last. |
| [Web page](../docs/web.md) | A view turns grey after 10 s without an answer. |
| [Benchmarks](../docs/benchmarks.md) | How soon and how fully events are found. |

Nor does it run IPv6, per-packet balancers or full size; the [README](../audit/README.md#what-it-does-not-check) has the whole list.
Acknowledgements of probe results are taken from the prober's own log. Some eighty runs of eight minutes say little about rare faults.

## Method

The built program, from a clean export, runs as 3 or 5 servers, 12 probers at 50 probes a second, and a simulator. A link flaps six times
and another fails, and at last some of a border's paths move, under about 450 calls a second. The [README](../audit/README.md) lists the faults. A run records about 160,000 calls,
12,000 imports, 210,000 probes on a tap of its own, and 140,000 acknowledged results. Up to five runs shared eight to twelve cores.

Each check must have cases to look at, and must notice a breach planted in a copy of that run's record. A run has few events, so 2h, 4h, 4i and
the alert checks have few cases. The seed does not fix the timing, so a seed that passes after a fix is weak evidence for that fix.

## The thirteenth check

A model that wrote none of the product checked [growth and rolling upgrades](changing-while-running.md), [delay](delay-and-loss.md), and faults that no recorded run had met. It used the tenth check's harness.
**No run broke one of the five promises. Two smaller ones were broken**, and the checker fixed both.

| New fault | How |
|---|---|
| Power loss, of a minority or of all | Each server has an ext4 file system in a file. It is killed, and goes on from a copy of what had reached that file. An unsynced marker was lost every time |
| A full disk | That file system is filled under load, and the server is started once while it is still full |
| Wrong clocks | Every 2 s, the wall clock of a prober or of one of a fixed minority of servers jumps to between 3 s and 100 days off, either way |
| Growth | From 2 shards to 11 or more, during backups, and while a server is paused and then resumed or emptied. Four of the six probers are in added shards |
| A rolling upgrade | To the same code with version 2. One server goes back early, and the last goes back as the version rises |

| New promise | Check |
|---|---|
| [Shards can be added while it runs](../docs/recovery.md#adding-shards) | S1: a read shows every vantage point acknowledged before it, once, even at a server that slept through its placement. S2: none moves, and no shard goes. The older checks cover cursors |
| A backup has all that was acknowledged | S3: so does each one that is restored, and a salvage with one disk from before most of the growth |
| [The version rises once all are upgraded](../docs/operations.md#upgrading-from-050) | S4: not sooner, and it never falls. The old build runs until then, and refuses afterwards |
| [Only a slow link is blamed](../docs/delay-and-loss.md) | Q1: one link adds 40 ms, and no other is blamed for sure. Q2: a minute once served stays the same, and no fault ends the degradation |

Every run is listed. Three shared six cores, with other tests beside them. On six servers with `--replicas 3`, one failed at a time.

| Commit | Servers, seed | Calls | Faults of servers, probers | Breaches of the 63 checks |
|---|---|---|---|---|
| `13963fc`, `75b90eb` | 403, 405, 406, 413, 415 | | | void. In four, a power loss emptied the harness's own unsynced copy of an old disk, which the server refused. In one, a disk of 400 MB filled |
| `75b90eb` | 6, 416 | 38,419 | 16, 12 | **6 calls were refused as invalid** |
| | 3, 423; TLS | 37,610 | 17, 14 | **A healthy link was blamed for sure**, in one minute |
| | 5, 425 | 43,774 | 17, 11 | **One such refusal.** One `as_of` was just over 0.1 s before its call, at a server with a wrong clock during the upgrade |
| `20bb940` and the second fix | 3, 433; TLS | 23,133 | 11, 11 | none; two checks had no case |
| | 5, 435 | 26,575 | 9, 11 | none; one had no case |
| | 6, 436 | 23,140 | 12, 11 | none; one had no case |

Three plants went unnoticed at first: one fell in a fault, one dropped no row, and every pause was short enough for a fault to excuse. The plants were mended and longer pauses added; no check was eased.
In 433 and 435 the full disk stopped no server within 15 s. When every disk really lost its last 15 s, 22 checks failed.

| Found | Outcome |
|---|---|
| After a growth, a server that came back empty refused its peers' calls about added shards as invalid. For half a second healthy servers passed that on, and clients do not retry it | Fixed in `20bb940` |
| In a minute that a failover had cut short, the slow link had too few probes beyond it to be a suspect. The link before it then had no rival | `29efaf4` makes that "on or near" |
| [Sketches](sketches.md), since taken out: the trace that corrected one carried its first hops, and dropped `partly_predicted` though they were never probed on that path. That was 15 of 9,900 reads. Early on, 19 of 1,330 were wrong and current | Open, if sketches return |

| Also tried, outside the record | Result |
|---|---|
| Upgrades with a key from `78dd322` and `1fb2b1e`, under imports and with an event open: stopped, killed, and without power, the last two again during the first seconds | All six opened whole, and so did their backups. Tokens, a revocation and old probers held. Old vantage points kept their history through a growth. The event closed 2 s after its repair, at a budget of 60 |
| Five midnights with `--retain-days 2`, each with a kill, a power loss, an old disk or a wipe | Nothing went early, in 2,500 reads. Older rows and events went, but for each path's last route before the kept days, which the script first took for a breach |
| Five salvages of disks from before and after a growth | Each had what its disks held, and took further writes and shards |
| Older leads: a torn page; a black hole that was open in a backup; survivors that hold probers after a restore; a zeroed log of 0.1.0; `restore` without `--replicas` | None showed, in one try each |

**Not run:** a prober's power loss or full disk; torn or reordered writes within a disk; clocks that run at a wrong rate, or a majority wrong in different ways; a version that changes any rule; loss on a link; alerts; the hop cap; IPv6; full size.

## The twelfth check

A model that wrote none of the product checked the operator's features at `1c895c0`, with the tenth check's harness.
**A sync lost acknowledged edits, and a one-off trace called a mixed route current.** The checker made the five fixes below, so they had no outside review.

| New promise | Tried | Result |
|---|---|---|
| [A sync](../docs/destinations.md#guards) keeps other origins, and labels added by hand | An edit during a sync of 30,000 prefixes, with no fault | **5 of 8 origins and 4 of 8 labels were acknowledged and lost.** Fixed: 0 of 16 |
| Of two syncs the later wins | The same | **6 of 8 left one's origins with other weights.** Fixed: 0 of 8 |
| The next sync finishes one that was cut short | 57 reads, through faults | Held |
| A [one-off trace](../docs/cli.md#one-path) is true, and obeys the budget, exclusions and pauses | 115 answers and 52,306 probes, through faults | Held |
| A trace under which routers switched is not current | 18 one-offs | **All were marked mixed, and current.** Now it is made again: 0 of 18 |
| A copy of a [standing token](../docs/security.md#probers) displaces no prober at work | Copies waited beside a working, a paused, an idle and an excluded one | **After all servers were down for 18 s, all four were displaced.** Fixed: none |
| It brings back a wiped prober, and no revoked one or other name | One each; also a frozen, a cut-off and a blind one | Held. Those three and the wiped one were replaced in 16 to 18 s, and no second held two probers' packets |
| An operator may only read, trace, hint and plan maintenance | Every call at every server, 144 | Held |
| No edit tears a page or count | 398 by label, while 3,000 labels were swapped | Held, but **2 of 93 pages of destinations showed the newer labels**, which did not match. Now such a page is read again |
| `GET /events` goes on at any server | 543 lines; one reader stayed away for up to 45 s | No event went back, and each reader ended on every event's last state |
| Networks, `impact` and `report` are fresh, and the same at each server | 100 answers | Held |

A sync's guard was its own record, which neither an edit nor a sync of the same prefixes changed. It now takes a turn in the catalog before it reads, and any other change of the destinations or origins ends that turn.
So a sync with nothing to do makes one small write, and two tests that count writes allow one more. Webhook templates were not tried, and the 21 new checks have no plants.

Every recorded run is listed. Each had three servers, on four cores that up to four other clusters shared.

| Build | Load, seed | Calls | Faults of servers, probers | Breaches |
|---|---|---|---|---|
| `1c895c0` | the old, 301 | 14,329 | 8, 8 | Of 57 checks, three. **Three streams paused for 2 s, and three probes left up to 1.1 s after an exclusion**, at the moment when three other clusters started. **A server that had just started, and was not ready, gave a status dated 8 s before** |
| | the new, 302 | 1,863 | 8, 6 | Of 21, **the pages of destinations** |
| with the first four fixes | the new, 302 | 1,679 | 9, 6 | none, though that race was still there |

## The eleventh check

A model that wrote none of the product, and made no fix, checked [overload](overload.md), [clean restarts](recovery.md#a-clean-restart-with-one-server-down) and [the prober's reserve](watching-on.md) with the tenth check's harness.
**No run broke one of the five promises. One page of a list was torn, and a server that runs in snatches held up calls.**

G3 now looks back 9 s for the cause of `OFFLINE`, and 5 s for `BLIND`, `CUT_OFF` and `IDLE`, where the tenth check had allowed 9.5 s. It found no breach.
One check was widened to the new manual, before any record was judged: a busy server may refuse a read after 1 s, or an import after 10 s.

Every run is listed. Each had two to four cores of a busy machine. A flood is 39 heavy readers and one importer of future-dated records, for 25 s in every 40.

| Commit | Servers, seed | Calls | Faults of servers, probers | Breaches of the 57 checks |
|---|---|---|---|---|
| `75f5881` | 3, 201 | 37,014 | 18, 15 | **3 of 401 stream messages came up to 2.8 s apart**, at one moment. Messages made 0.5 s apart were read in a burst, so the reader seems to have stalled |
| | 5, 202, twice | | | void: set-up failed on cores that other clusters filled, once for want of a quorum and once in discovery |
| | 5, 202; lossy network | 44,371 | 20, 17 | **While two servers ran in snatches, 4 of 7 calls to the rest timed out at 1 s** |
| | 6 with `--replicas 3`, 203 | 45,612 | 20, 16 | **The same check: 18 of 50.** Three ran in snatches, which is no minority |
| | 3, 204; flood | 38,670 | 20, 16 | **One torn page in 624.** 80 reads were refused as busy, none of them of a single path |
| | 6 with `--replicas 3`, 205; flood, one victim at a time | 34,087 | 17, 21 | none |
| | 5, 206; flood | 23,898 | 15, 14 | **An event was of no detour.** Its one path had truly moved, in a way for which the check expects no event |
| `5ee19d8` | 3, 207; 100 s, with slow disks | 19,772 | 10, 5 | **none**, and each caught its plant. Three cases of a sealed image passed again too |

With seeds 201 and 205, no twin prober gave a case. With 204 and 206 one plant each went unnoticed: one fell inside a fault, and one changed nothing. No check was changed after it failed.

| New promise | Tried at `75f5881` | Result |
|---|---|---|
| With one of three down for 3 s, a second may restart cleanly | 12 clusters under writes | It served in 0.4 to 2.7 s |
| No other disk is trusted | A sealed image that had run since; the same with the witness dead, or cut off meanwhile; a rolled-back witness; a seal with two witnesses; a wipe; a crash | Each waited. Of 2,319 acknowledged imports none was lost or read as missing |
| The reserve keeps to the budget, and repeats nothing | 75,048 orders, through nine losses of the planner | At most 98 of 100 a second, and 19 of 20. No order twice |
| It obeys exclusions, pauses and removals | Each 0.6 s before the planner went | The last probe left 0.14, 0.05 and 1.0 s after the acknowledgement |
| A cut-off prober stops within 8 s | An exclusion and a removal that it could not hear | It probed those destinations for 5.9 and 6.2 s. The reserve makes that bound a usual time |
| An import in slices is whole once acknowledged | 8 packs of 100,000 routes, with the leader killed or paused between slices | Every server counted them all |
| A dead or paused leader is replaced under load | Kills, pauses and cuts of one of three servers, in the flood | Slow writes and reads of routes ended within 2.2 s. Once, writes took up to 0.9 s until 5.4 s |

| Found | Outcome |
|---|---|
| A filtered page that is read while one call swaps a destination for another can have neither, since the filter is matched first. With no fault, 13 of 27,771 pages were torn in 622 edits, and 13 of 25,687 at `1fb2b1e`. A path that stayed was never missing | Open. The manual says that a list is no snapshot, but not that a page is none |
| One of three servers runs for 0.1 s in about every 1.2. After its first 4 s, a write to the others failed or took over 1 s in 3 of 9 runs, and in 0 of 9 before the longer patience. Ten more runs at once on two cores were void, and both builds failed there | Traced later, and left. Two short stalls earn a server the longer patience, so it keeps its groups until it finds itself slow. With stalls of 0.35 s first, writes took up to 1.2 s in 5 runs of 6, all within the first 5 s. Without them, none did in 9 runs. One write failed, at the first stop, as one that may or may not be stored |

### Tests changed from `43768e6` to `5ee19d8`

No scenario changed. These were reviewed by reading, but for the two known issues.

| Change | Verdict |
|---|---|
| `longest_pause_s` counts acknowledgements of the reserve's results | **Weaker in effect**: a stalled planner can hide for 8 s of budget. `longest_unplanned_s` shows that. No test bounds either |
| Rounds are credited less each occurrence's own noise | **A little easier than at `43768e6`**: less is taken off, so a round may go to a true event that went to the background. It is the rule of `1fb2b1e`. No test came with it |
| `claimed_120` is the worse of two readings | Stricter, and `false_complete` is the same. No test came with it |
| A probe to the gateway is logged as lost | Stricter for `false_verified`. It can no longer contradict a route in `wrong_current`, which is right, since it was not on that path |
| The tests of `restart-with-one-down` and `host-lost-to-a-prefix` are deleted | Run unchanged at `75f5881`, neither shows its bug. **Removing a prefix still removes a host that is its target**, now with a warning, and the new cases expect that |
| `TestRestartWaitsForTheMissingServerUntilTrusted` restarts from an unsealed copy | As strict for a crash. The clean stop has new tests, and a broken build |
| The seeded simulation's probers have a reserve; all other tests | As strict. They follow the product, or only gain cases |
| `TestAnElectionWaitsForVotesOnSlowDisks`, itself new, stops at the first leader, and restarts the dead one before the audit | The same deadline and term. **A little weaker**: a winner that a rival deposes at once would pass. The restart is sound |

## The tenth check

A model that wrote none of the product checked format 3. **No run broke one of the five promises. Two smaller ones were broken**, and the checker fixed both, so those fixes had no outside review.

It did not run `audit/`. Its harness, which is not in this repository, uses only the command line and JSON calls, and knows the true routes. Six probers watch 184 destinations each, while servers are
killed, paused, cut off, wiped, rolled back, slowed, removed and added, and probers meet the like. It has 51 checks of the promises above and of the API, and got six more:

| New promise | Check |
|---|---|
| [Answers say what was not watched](../docs/events.md#how-much-was-watched) | G1: no 9.5 s without a probe on the wire is called watched. G2: an acknowledged pause or exclusion is a gap. G3: a gap's reason is true. G4: all servers give the same answer, before and after all are killed |
| A path that is not watched is not current | G5: from the acknowledgement of its pause or exclusion |
| `status` gives the voters that shards have | V1: each once, with a problem if they are too few. It holds `status` only to itself |

Every run is listed. They shared two to four cores.

| Commit | Servers, seed | Calls | Faults of servers, probers | Result |
|---|---|---|---|---|
| `ecbc77d` | 3, 1 | 37,418 | 16, 14 | no breach of the 51 |
| | 5, 2; TLS, lossy network | 23,852 | 12, 14 | none of the 57 |
| | 6 with `--replicas 3`, 3 | 44,405 | 17, 12 | **G4: 132 of 648.** G3: 1, by the check's error |
| `c1605ba` | the same, 4; one slow throughout | 15,741 | 5, 10 | **G4: 141 of 504.** Every change of members ended, the slow server's own too. The check of recovery failed once, since that server was not ready within 60 s: [a stated limit](slow-members.md#limits). Three plants went unnoticed |
| | `bench`, 3: `slow_link`, `bulk_import` and a kill at once | 19,937 reads | 3, 0 | none; 3.5 s without an acknowledgement at most |
| `c7a70ff`'s code | 3, 5; all, or a majority, down for 18 s | 22,225 | 5, 0 | void: writers gave up during the outage, and the judge took their last tries for acknowledged |
| `7d28784` | the same, with writers that keep trying | 31,990 | 5, 0 | none. Two checks had no case, and two missed their plants |
| | 6 with `--replicas 3`, 6; TLS | 41,350 | 15, 18 | **none of the 57**, and each caught its plant |

Two checks were changed after they failed, and nobody else has reviewed that. G3 looked for a gap's cause only from the start of the span asked for, though the gap began earlier.
The check of an event's sums had the old meaning of `completeness`, and failed 1,328 times in the last run. It now wants the documented formula, as exactly. Both records were judged again, and not made again.

### Lost shards, and founding

Seven servers with `--replicas 3` lost a shard in five ways, under 3,000 to 4,000 calls each. All its servers, or two, were only cut off, and came back after the acceptance. Or the chosen server was killed 3 s after it, and
restarted empty, restarted as the one survivor, or stayed dead. In those three the loss must be accepted again, and `status` says so.
Nothing was answered from the lost shard, and every later import was kept. A list that was edited meanwhile was loaded, the exclusion held, the lost time was a gap, a new event raised its alert, and a backup restored whole.

One run at `ecbc77d` was void by the script's errors. The next five counted 41 to 51 probes in a second against a budget of 40, by a busy Python thread's clock. With the kernel's timestamps, on `c7a70ff`'s code, all five ways passed.
Ten steps of founding with an undated key, `--found`, wipes and a restore went as the manual says, once the script gave `restore` the right flags.

| Found | Outcome |
|---|---|
| `watched.share` depended on the server asked: 0.44 or 0.35. The mark of a whole vantage point's stop was not sent between servers, so gaps inside a stop counted twice | Fixed in `ed81656` |
| After a backup and restore, `status` no longer told of an accepted loss | Fixed in `c7a70ff`, for a salvage too |
| Paths that are discovered anew on a detour end `inferred_unchanged` | Known, as `discovered-on-detour` |
| Several alerts said, for instance, "36 paths rerouted and 10 slower (11 ms, up from 1)" of a detour that adds no delay. The mock's replies were late only when its host was busy | Not examined |

### Changes to the workloads `members` and `losses`

Each was taken back, to see what then fails.

| Change | Without it | Verdict |
|---|---|---|
| At least 1 s of log is kept | 7 of 60 seeds do not recover in time. None breaks a promise | Hides no fault: the product keeps 90 s, which cannot be set |
| Slow disks recover before the audit | With the disks still slow and 30 s for the audit, 200 seeds pass | Hides none. That form would be stricter |
| A slow server may lead two voters | Of the three cases with two voters, it leads one group in one, and none from 15 s on | Hides only a passing state. The exemption has no end, so it would miss one that never hands over |
| Removed, silent voters excuse a false "lost" | 3 of 100 seeds of `members` say "lost" and then recover unaided. Two say it while some server leads the shard, and in one the catalog's leader says it | Within the manual's definition, and nothing is lost unless an operator accepts. But it does hide that the advice can be premature. It also goes by the message's words, not by the simulation's truth |
| An accepted loss is excused at the first read too | 34 of 40 seeds fail. Those looked at lack only entries from before the loss | Hides none. But nothing bounded what is excused: taking the first copy for the best passed all four scripts and 20 seeds. `TestALostShardGoesOnFromTheLatestOfItsOldDisks` now catches that |

## The ninth check

Every run is listed, and each seed was new. Three ran at once on a busy machine.

| Commit | Servers, seed | Breaches | Cases | No case |
|---|---|---|---|---|
| `b595929` | 3, 24611 | none | 3,323,304 | |
| | 5, 24615 | none | 4,024,566 | |
| | 3, 24614, upkeep | none | 3,546,844 | 4k, 4m, 7d |
| | 5, 24612, upkeep | none | 4,051,805 | 4k, 4m, 7d |
| | 3, 24613, upgraded at the end | 7c in its old form: 15, each only the new field `rounds` | 57,849 of 7c | |
| | 3, 24616, upgraded at the end | 7c: none | 56,325 of 7c | 5h |
| `ddcd2f6`, by another model | 3, 41737 | none | 3,516,946 | 4k, 4m, 7d |
| | 5, 52861, upkeep | none | 3,860,357 | |
| | 3, 63949, upgraded at the end | 7c in its old form: 18, each only `rounds` | 54,312 of 7c | |
| `536944f`, by a third | 5, 73519 | none | 3,795,860 | |
| | 3, 84263, upgraded at the end | 7c: none | 60,018 of 7c | |

A check with no case makes the program exit 1. In the upgrade runs 0.1.0 meets all the faults. It failed 1g, 4i, 4l to 4o and 5i, and once 5h, which the table leaves out.
Its rounds have no proofs, so 4o also counts those that are read after the upgrade: 3,081 with seed 84263.

**7c was wrong** to take an added field for changed data. It now leaves out an event's `rounds`, only across an upgrade, and only if the earlier version sent none.
A test shows that other differences still count. Another model reviewed it and found it as strict, though the test missed four of ten ways to loosen it. Nothing checks that the added rounds are right, only that the servers agree.
With seed 24613, an event in its second round listed only that round after the upgrade.

### Tests changed from `d1e3b89` to `b595929`

| Change | Verdict |
|---|---|
| The model of doubts; `TestALargeRoundReadsTheSameWhileItIsFrozen`; `TestAReplyJustAfterAnUndoDoesNotMakeTheDetourCurrent`; `TestTheHopsThatAMovesTraceCarriedAreInQuestion` | As strict. Each still wants an exact set of hops in doubt, and now a larger one |
| `TestAnUndoDoubtsEveryStoredDetour`; `TestChecksAloneDoNotAnswerAnUndo` | **Weaker in effect.** The new, wider doubt hid the loss of `listDetoured`, which four tests had caught. A case that fails without it has since been added |
| `wantWhole` | Stricter: every server is held to the release's answers, only an open event's counts are excused, and it cannot hang |
| `TestOperatorsSteerTheProbing` | Stricter: a misspelt name may pass only after the manual's 0.5 s |
| `TestAnyRepliesEndTheTrace` | Stricter: it also has a prober that hears nothing else |
| The broken build that ignores a lagging shard | Stricter: random seeds must catch it as well as the script. Seed 24 does |
| `cause_test.go` | Slightly weaker: causes that must be apart could have a loose tie, which leads to a merge. None had. `ddcd2f6` took the change back |
| `predict_test.go` | As strict. It followed a new argument, and `ddcd2f6` took that back |

## The eighth check

Every run is listed, and each seed was new. Up to four ran at once on a busy machine.

| Commit | Servers, seed | Breaches | No case |
|---|---|---|---|
| `9d40fd2` | 3, 9101 | **4l: 1 of 42,830** | 4k, 4m, 7d |
| | 5, 9102; 3, 9103, upkeep; 3, 9105; 5, 9106, upkeep | none | the same |
| | 3, 9104, upgraded at the end | **7c: 531 of 51,858** | |
| `4beb7d0` | 3, 9107 | none | |
| | 5, 9108 | none | 4k, 4m, 7d |
| `988fb09` | 3, 9201; 5, 9202 | none | |
| | 3, 9203, upkeep | none | 7d |
| | 3, 9204, upgraded at the end | **7c: 363 of 56,259; 6a: 3 of 11** | |
| `80e2bac` | 3, 9301; 5, 9302; 3, 9303, upkeep | **none** | |
| | 3, 9304, upgraded at the end | **7c: 1,032 of 58,716** | |

Runs from 9105 on had the tighter checks below, and a third event. The records of 9101 to 9103 were judged by those checks too, and gave no further breach.
In an upgrade run 0.1.0 meets all the faults. It failed 1g and 4l to 4o, and in some runs 4i, 5f, 5h, 5i or 7d, which the table leaves out.

### What was found

- **A `changed` path's old route was revised** (4l). A hole in it was filled anew at each read, and got another hop 7 s later. `6fd81d9` leaves the hole.
  It showed in one of ten runs before the fix, so the runs after it are weak evidence; `TestAChangedPathsOldRouteKeepsItsHole` pins it.
- **An upgrade from 0.1.0 changes routes in closed events** (7c). No state, history row or current route differed. Not fixed, and 7c is unchanged.
  In 9204, 116 predicted old routes became the last measured ones, which lack an earlier event's detour. Eight of those paths got another measured new route.
  In 9304 the same befell over 150 paths, and 44 `changed` ones are now served with their former old route as the new one.
  In 9104, 86 predicted new routes came to stop after five hops, and 45 or more did in 9304. The rest was new fields and other predictions.
- A notice that is sent again after the upgrade gains the new fields, all empty (6a). Its id and values stay. The breach planted for 6a fell on it and was missed.
- **A flap stayed open through three undos** in 9103, and likewise in 9105, once the lasting failure overlapped it. No check looks for that. `7464e8d` has a fix and a test.

### The audit's own changed checks

| Check | Verdict on the seventh check's change | Now |
|---|---|---|
| 5h | **Weaker than the manual,** which wants a trace after an undo again | It wants that trace |
| 5d | Sound in kind, but **too loose:** any mixed trace settled a doubt. It had also always judged only the last contradiction | Each contradiction must be settled, and a trace must end 3 s after it |
| 4o | **Too loose:** a trace that found the old route passed for a proof | Such a trace is no proof |
| 4d | It only adds an assertion, but hides that the deadline has no case: three runs saw no pending path | The README says so |
| 7c | Narrower and sound. An open event's cause is recomputed, and a closed one's is still compared | Unchanged |

5i is new. These changes only add demands, and no other model has reviewed them.

### Tests changed from `f3b9296` to `80e2bac`

| Change | Verdict |
|---|---|
| `TestLoneChangeIsFoundInItsTurnAndCounted` waited 5 minutes for 1 | **Weaker, and it hid a slowdown.** Of 100 seeds none had needed a minute, and 22 now did. The median time to find a lone change had doubled. `12829d1` restored the limit, and 200 seeds pass |
| `TestUnrelatedFailuresAtOneMomentAreTwoEvents` | The old test was wrong, and could take one id twice. The new one **dropped the 5 s between the two events.** `12829d1` restored that |
| `TestOperatorsSteerTheProbing` tries misspelt names until one is refused | **Weaker:** it passes though some are accepted. The manual now allows that when a shard is slow |
| `wantWhole` compares three reads only if their times are in order | **Weaker than it need be.** It excuses any older answer, not only an open event's counts, and a lasting one would hang it. The comparison with the release's answers is whole, and 1c to 1e and 2c cover stale reads |
| It and `TestSamplesAreEvenAndNested` read every page | As strict. The API lets a page be short |
| `TestAnyRepliesEndTheTrace` has a prober that always hears | **Narrower,** and it fails without that, since a deaf trace now gives no result. Only fixed cases show that such a trace ends |
| `TestDeafProberReportsNoBlackHole`; `TestAProberThatCannotMeasureSaysSoAndRecoversUnasked` | Stricter: no result at all, and a shortened route counts too |
| `TestReadsAboutPathsFindTheServersThatHoldThem` | Stricter in its counts, and looser in that one good round is enough. It guards no promise |
| `TestDeferredPathsAreListedWithTheirReasonsAndTakenUp` | As strict. Only the toy prober changed |
| `TestAnUndoDoubtsTheDetourOfALongFlap` is drawn | Stricter: it fails 10 times of 10 without its fix |
| The shard's other tests trace twice | As strict. They follow the rule of the second look, and the model of doubts gained that rule |
| The simulation reads paths in a second call, follows counts by entry, and judges a link's return | Sound. The broken build of counts is still caught |
| The broken build that ignores a lagging shard has a script, not random seeds | It is still caught. Nothing now shows that the seeds would find such a fault |
| The scorer | Stricter, but for an import, which no longer counts as a detour |
| CI runs the tests that go by the clock apart | No test changed or dropped out. But it is **a lighter load,** and CI no longer runs the README's `go test ./...` as it stands |

## The seventh check

Every run is listed. Each seed was new. A check with no case to look at counts as failed by the program, and is marked "no case" here.

### The second pass, at `82c6c2f`

| Run | Result |
|---|---|
| The audit: 3 servers, seed 7301 | **4i: 1 of 12**, for one path. The other 52 checks held |
| The audit: 5 servers, seed 7302, upkeep | **4i: 1 of 11**, for eight paths. The other 52 held |
| `bench` on `faults.yaml`, seed 7401 | Every promise score was 0, over 340,476 acknowledgements and 458,172 reads. At most 29 probes of 30 |
| The seeded simulation, 400 seeds of each workload from 940001 | No breach |

Every check had cases, and caught its planted breach. The two audits made 333,172 calls and saw 437,467 probes.
At `38cb3d7`, after the last changes to the code, 200 more seeds of the simulation passed, and the `eval` below gave `wrong_current` 17.

### The first pass

| Commit | Servers, seed | Checks that failed, with their counts | No case |
|---|---|---|---|
| `254e6a7`, 47 checks | 3, 7101 | 3g: 21; 4j: 14; 7c* | 4d, 4k, 7d |
| | 5, 7102 | 3g: 10; 5h*; 7c* | the same |
| | 3, 7103, upkeep | 3g: 66; 4i: 1; 4j: 21; 5a: 7; 5h*; 7c* | the same |
| | 5, 7104, upkeep | 3g: 87; 4g: 5; 4j: 23; 5a: 2; 5d*; 5h*; 7c* | the same |
| `d84a31f`, 53 checks | 5, 7105 | 2h: 1; 3g: 248; 4j: 4; 4o*; 5h*; 7c* | the same, and 4m |
| | 3, 7106, upkeep | 3g: 3; 5a: 6; 4o*; 5h* | the same |
| `acca8b3` | 3, 7107, upkeep | none | the same |
| `9bfc314` | 5, 7108 | none | 4d |
| | 3, 7109 | 3c: 1 and 5c: 20, both the rig's fault | 4k, 4m, 7d |

An asterisk marks a [check that was wrong](#checks-that-were-changed). In 7109 a prober ran again 11.5 s into a pause of 14 s. That was when the shell that had started
the audit ended, upon which Linux continues the stopped processes of an orphaned group. Later runs had a session of their own.

| `bench` on `faults.yaml`: commit, seed | Promise scores that were not 0 |
|---|---|
| `254e6a7`, 7201; `d03c84a`, 7211; `4e79a11`, 7205; `acca8b3`, 7206; `f883e1a`, 7207 and 7215 | none |
| `268be3f`, 7203 | `unaccounted_paths` 940. By the fix's author, an earlier round was served with the latest round's leads |
| `feb2166`, 7204 | `false_verified` 1: a proof from before its round |
| `e0b6812`, 7212 | none, but the machine's disk filled. Servers stopped and said why, and the run failed for that |

Seed 7215 had the repository's file, which also cuts a link. It reported only two of its five flaps whole, which breaks no promise.
Seed 7202 was stopped after a minute, to spare cores. No run lost an observation, broke the order, exceeded a budget, repeated an order or gave a stale answer.

The seeded simulation ran 1,700 seeds of the product and 1,400 of the plain workload. Two failed: 920097, where the check was wrong, and 930592.

### What was fixed

| Fault | Shown by | Test |
|---|---|---|
| A reply from before the old route was measured proved a move from it | 4j | `TestAReplyFromBeforeTheOldRouteProvesNoMoveFromIt` |
| One reply proved moves in two events | 4g | `TestAnEarlierEventsProofProvesNoSecondMove` |
| A predicted hop was labelled measured, though a later trace had found another | 3g | `TestAPredictionRestsOnNoProbeThatATraceHasOverruled` |
| A wiped server dated a write an hour early, while wall clocks were behind | 5a | Only the audit. Three attempts at a unit test passed without the fix, and were dropped |
| A refusal that was traced while routers converged was served as current | `eval` | a case in `facts_test.go` |
| After a flap within one round, a path that had been traced back was current for 94 s on a route that it had left again | seed 930592 | `TestAPathThatCameBackIsNotCurrentWhileItsEventIsOpen` |

### What remains

- **A route that is traced while routers converge can be served as current.** `eval` of the audit's scenario without its `start` line, and with no faults, gave `wrong_current` 4 over seeds 1 to 8 at `82c6c2f`, and 8 before the fixes.
  Of four cases that were read before the fix of refusals, three were served within 9 s of their trace, and one 12 s after. One lasting failure was closed as `undone` in those seeds at `4e79a11`, and none at `82c6c2f`.
- **Paths can wait for `budget` while there is some** (4i), in three of eleven runs. The cause was not traced.
- **The planner did not probe the path of seed 930592 again** in 94 s. It is now served as not current, which is right but late.
- **A watch can end on `merged` for an event that is listed as `undone`** (2h). A merge takes only the latest round, and the watch does not give back the round before.
- An open event's cause can change at a restart, with no new probe. It did for two to five events in each of the first four runs.
- Few paths become `unchanged`, so 4k, 4m and 7d seldom have a case. They held where they had.

### Checks that were changed

The model that ran them changed them, after they failed. No other model has reviewed that.

| Check | Change, and why |
|---|---|
| 5h | It wanted a trace. The manual now lets single replies lift a doubt, so it also accepts a later reply from each hop that the detour brought. All 89 flagged reads had those |
| 5d | It ignored the hops that a mixed trace measured. One such reply had settled the one flagged doubt |
| 7c | An open event's cause is left out, as its suspects always were. Paths are asked for by the listed round, since the id alone follows a merge |
| 4o | It was new, and wanted a row of the history. A trace that finds an earlier round's detour again is saved, but makes none |
| 4d | It also looks at reads with no pending path, which must then say so. The planner now defers a path at once |

### Tests changed since `78dd322`

There is no list of tolerated failures. The simulation keeps its seeds, times and limits, and gains a fault, a pause of probing and four scores.

| Change | Verdict |
|---|---|
| `TestOneWrongWallClockDoesNotMoveTheClusters` for the test of a server that starts ahead | Stricter: both directions, three kinds of start, every server. The old test still passes, and the new one does with 2 hours for its 10 days. |
| `TestEveryStoredFormatOpens` waits for readiness | As strict about the data. Without the wait the server refuses, and gives no wrong answer. |
| The gate's test expects protocol 2 | **Narrower:** it no longer tried a later protocol. It now tries both. |
| The simulation exempts a detour once its event has happened again | **Too loose,** since that lasted for ever. Now it lasts while a later round goes on, and 1,400 seeds show no such breach. |
| It judges counts by the round that is shown | Sound. |
| It judges a complete event by any copy of a shard (seed 920097) | Sound: the check read the shard before the catalog, and a client asks afterwards. Two models came to that rule apart, and the broken build is still caught. |
| The scorer's promise counts | Stricter: four more, and earlier rounds are read again. `wrong_current` excuses probes within 3 s of a fault on their prober, and is waived for rivals. A closed round is compared once no shard is behind, as the manual promises. |
| The cheat that lapses does so at 15 s, not 20 s | As strict. A later lapse would now count as a revised answer too. |
| The failover tests of the servers and alerts | Unchanged. The window's test ends its event sooner, and the maintenance test expects an alert for one that outlasts it, as the manual now says. |
| `TestNewLeaderCarriesOnFromTheLedger` | **Looser:** it lets a verified path be traced, and fails without that. A repeated trace would pass. |
| The test of slices wants 1.5 times its limit of work, not twice | The limit is the same, and would still be broken without slices. |
| The planner's other tests | 34 of 68 were unchanged, and 16 had no successor of that name. Among those are the tests of the hop cap across shards, of a path in two events, and of an event that proves older. The test of the cap at one shard exempts the watch, though it passes without that. |
| The tests of `internal/event`, with `TestRestoredBookBehavesAsTheOriginal` | Gone with that code. `TestANewPoolCarriesOnFromTheEventsAlone` and `TestARestartedReplicaAgreesWithOneThatRanOn` cover its ground by their names; they were not read. |

## The runs at `d36d51a`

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
  No probe had contradicted either route, and the audit does not know the true ones. [Storage](../internal/store/README.md#when-a-route-is-current) says that such a route is not current.
- **A `changed` path of an open event lost that state in a restart** (7c), with probing paused. It stayed listed. Its new state is not on record, and the cause is not known.
- **A few paths still wait for `budget` at the end** (4i): 1 to 11 in an event. Two from the fifth check were looked at. Probes had contradicted their routes,
  and neither was traced in the last 110 s. So they seem to wait for a trace. That is not proved.
- **A closed event's old route can still turn into a prediction.** No run showed it this time. It is among the [limits of storage](../README.md#known-issues).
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

## The fourteenth check

An independent model, which wrote none of the product and made no fix, checked `5c24710f`. For the first time that included full size, on separate machines.
**Nothing acknowledged was lost, no route went back, no budget was passed, no path was dropped, and nothing stale was served as current. Two other answers were wrong, and one sentence of the manual was false.**

### At full size

Three servers and four machines of load, of 8 cores each, ran `bad-day.yaml` twice with seed 68101. Beside each part of `bench`, a new recorder called single servers, imported late traces, asked for traces and set a label.
It copied the packets of four probers from the wire, and froze one of them twice for 18 s. It shares no code with the product. Each of its checks noticed a planted breach.

| | First run | Second run |
|---|---|---|
| Faults, by the scenario's clock | One server lost power at 14 s. One was paused at 58 s for 13 s, one cut off at 86 s for 18 s, and one wiped at 122 s | One lost power at 12 s, and went back to that disk at 62 s. Another was cut off at 68 s for 18 s, while the first caught up. All three lost power at 118 s |
| Calls recorded | 62,432 | 68,774 |
| 1. An acknowledged import is in every later history | 29,581 cases | 32,512 |
| 2. No older route or check after a newer | 59,570 | 65,716 |
| 3. The busiest second on the wire | 294 of 300 | 294 |
| 4. A path across a lead is in the account; a proof is a reply on the wire | 2,758; 1,533 | 2,572; 1,636 |
| 5. A server that is cut off answers nothing; nothing is current after 10 s without a packet | 394; 460 | 412; 1,010 |
| `bench`'s own counts of breaches, in all parts | 0 | 0, but it exited 1 for a late closing. One part's simulator fell behind |
| A returning server was ready after | 18 and 22 s | 18 to 32 s |
| Longest time without answers | 2.3 s | 28 s |

| Found | Outcome |
|---|---|
| **The link of a million paths was repaired while all servers were down, and its event was still open 128 s later**, with 915,000 paths inferred to be away. In the first run it closed in 7 s | Open, and the cause is not known. A lone link of 25,000 paths closed in time after such an outage. |
| When an event was split, three paths that had read `changed` read `superseded`, and its count of changed paths fell from 3,915 to 2,817. The one that was followed had its proof in the new event | That is by design, but the manual said that `changed` is never taken back. It now tells of splits |
| 420 comparisons found a served route that was not the history's last row | In each, that row was marked `mixed`, which by the store's notes does not become the route. A second check that skips such rows found nothing. Both were kept |
| Just after all servers came back, four traces were refused because their healthy probers were "offline" | They had not yet called again. It costs time, but that code does not invite a retry |
| In the first run the new peering was merged into the depeering. Neither run found it, or the shifted prefixes, whole | These are known issues |

The recorder saw no path pending in either run, so it says little about that deadline. Its other checks of promise 4 and of the budget cover 16 of the 400 probers.

### At small size

These used the tenth check's harness and `audit/`, on three cores that other work shared. Every run is listed.

| Commit, seed | Run | Calls | Checks that failed |
|---|---|---|---|
| `1cc99cc4`, 4101 | Mixed faults | 27,043 | A watchlist's path waited 16.9 s |
| `76c73bd6`, 4201 | A rolling upgrade from the real 0.4.0, then faults | 35,152 | none |
| `76c73bd6`, 4202 | `audit` | | none of 54 |
| `5c24710f`, 5300 | Servers and probers killed, paused, cut off and rolled back; a server wiped | 31,080 | A watchlist's path waited 16.4 s. One new stream sent nothing for 5 s |
| `5c24710f`, 5301 | That upgrade, with one server going back, then faults | 34,022 | **A healthy link was blamed for delay, for sure,** in one partial minute. A prober had no acknowledgement for 9.9 s |
| `5c24710f`, 5302 | `audit` | | none of 54 |

The waits came while probers' connections were being reset. The silent stream may be the harness's fault, since it goes on dropping packets of ports that can be used again. That was not proved.
The check of reports also failed in all four runs of that harness, and was left as it is. It lacks two rules of the manual: a path stops counting when it is seen back, and outages with no event count too. So reports' figures were not checked.

### What was released

All of this passed at `1cc99cc4` and at `5c24710f`.

- Three servers with a key, of each of `78dd322`, `1fb2b1e`, `acafab4` and `9aff3125`, were stopped or killed during imports, with one event closed and one open. The new program served the same routes, histories, events and settings at every server, and had every acknowledged import. The open event then closed, the next was found, and the old backup was restored. Each had only 48 probed paths.
- The 118 commands in the code blocks of 0.4.0's manual exit as they did. The 22 that send real packets, name other machines or play scenarios were only parsed, and no output was compared.
- The program was installed from a git URL, from a module's zip, and by unpacking the Debian package. Each found an event and its undo, and served its page. The package's scripts and units were not run.

### Changed tests

No change since `3eb25180` was wrongly eased. This review was by reading.

| Change | Verdict |
|---|---|
| Eight tests of peers from before 0.4.0 were deleted | Looser but right. Old probers are refused. Old command lines are not, and the changelog warns of that |
| The upgrade test waits for discovery while it makes progress, and is not raced | Looser but right: the wait is set-up, and its programs were never built with the detector |
| Beyond 16 shards, fewer parts of `bench` read each canary | Looser but right |
| The lab's hijack is announced by one way only | Looser but right. The other way is no longer played |
| Four plays for `work-pages-beside-a-change`, and more seeds for `false-events` | Stricter: each makes it harder to call the issue mended, and no seed was dropped |
| The lost zone is planted in both copies of its line; a merged path reads `budget`; scamper's rounds; moved tests and pages; a test that no longer inherits its caller's settings; the order of CI | As strict |

**Not run:** jumping clocks and full disks, a prober's power loss, five servers, feeds, and an upgrade at full size.

### After the last fixes

The fixes that followed were of paging beside a quiet reroute, of listed paths in a reroute, and of [planners that report seldom](repairs-at-full-size.md#planners-that-report-seldom).

**At full size,** a second independent model repeated the second run on `5a42d4d6`, which has them all. It found no breach of the five promises, in 16,753, 43,862, 448,064, 3,630 and 648 cases.
The repeat was not clean. The plan of faults had to be rebuilt from logs. After the loss of all power one server refused its damaged disk, probably because the kit's rollback copies without a sync, and the other two waited for it. Its data was moved aside by hand, so the outage took 201 s and not 28.
The link's event closed 25 s after service returned. That does not confirm the fix, since the story differs, and `bench` counted 3 to 5 late closings in every part. One proof moved to another event, as in a split, and 18 `mixed` rows were flagged as before.
The check that closed rounds stay closed missed its planted breach, so that was not checked. Nor was the deadline of pending paths.

Beside it, `bad-day.yaml` ran on the same commit with no faults and seed 68201. It reached the link in 3.8 s, the de-peering in 14 s and the hole in 85 s. The shift was reached in its main part, but not in three parts of 8 paths each, and the peering had a recall of 0.94.
So that is three of five. No promise was broken, and one part had a `false_changed`. A server took 5.6 cores and 9.1 GB, and the slowest 1% of reads 193 ms.

**At small size,** we ran the first model's script unchanged on `419efba2`, which lacks only the last of those fixes. Seeds 5400 to 5402 had 84,031 calls under faults and through an upgrade from 0.4.0, and an `audit`. The released data opened whole.

| Check that failed | What it showed |
|---|---|
| `event_routes` | One of 3,404 routes of an inferred path was wrong. It was not traced, and may be `imported-return-as-move` |
| `watchlist` | One wait of 17.4 s on an interval of 10, during a rollback, a kill and resets |
| `audit`, 4i | An open event ended with 48 paths as `budget`, which is `stays-checked-late` |
| `audit`, 4k, 4m and 7d | No breach, but no cases either, so they prove nothing on this seed. The planted breach of 2g was missed too |
| `summary` | As before |
