# Where the time goes

The main job is [`bad-day.yaml`](where-the-time-goes/bad-day.yaml): 400 vantage points, 100 million paths, five events within 12 s, and 2,000 reads a second.
The product is that of `d2581d1a`. Three servers and four machines of load each had 8 virtual AMD EPYC cores and 32 GiB, 2 ms apart.
Their network is a tunnel that takes about a core of each, and machines of one run differed in speed by up to 1.7 times. Each figure is one run's.

**In short:** events wait for the planner's choice of probes, and reads wait for cores. Neither waits for disks, the network or the hop cap.

[The latest table](half-the-cost.md) is of a cheaper build.

## The same seed at `5c24710f`

This is one more run of seed 67013, on other machines, with [all its figures](where-the-time-goes/seed-67013-again.txt). The host withheld 14% of one machine of load, whose simulator once replied 0.7 s late, so strictly the run does not count. The limits are those of the next section.

| Event; vantage points | Detected | Reported a path: half / 90% / last | Found 99% | Reached, in the worst part | Saw the undo |
|---|---|---|---|---|---|
| link; 270 | 1.7 | 2.8 / 3.2 / 7.3 | 2.8 / 3.3 / 7.3 | 3.0 | 7.3 / 7.9 / 7.9 |
| depeer; 400 | 4.7 | 4.8 / 6.8 / 13 | 12 / 15 / 115 | **no: precision 0.96** | – |
| shift; 6 | 70 | 70 / 70 / 70 | 70 / 125 / 125 | **no: 125 s** | 15 / 15 / 15 |
| peering; 399 | 6.8 | 10 / 14 / 18 | 29 / 57 / – | 57 | 18 / 18 / 18 |
| hole; 65 | 14 | 19 / 23 / – | 21 / 26 / – | **no: precision 0.85** | 5.8 / 6.0 / 6.0 |

| From 40 to 135 s | |
|---|---|
| A server's time | 64 to 72% computing, 16 to 18% in the kernel and sending, 1 to 2% on disk, 8 to 19% idle |
| Its cores; for each probe | 5.4 to 6.1; about 150 µs. The limit is 9 |
| Reads: typical; slowest 1% | 36 ms; 193. The limit is 4 |
| A vantage point's 300 probes a second | watch 134, reach 52, verifying 43, routes 39, triage 19 |

**That is two events of five, where the earlier run of this seed had four.** The peering no longer stalled, no path stayed pending, and the link's undo took 8 s against 13. There was one false event.
The three misses are of grouping, and not of finding. The de-peering and the hole were found whole, but listed paths of others in some parts. The shift had 99% at 60 s, and its event was then merged into a later one, from which the scorer dates it.
One run each cannot say whether the changes between the two builds did that. **What stands in the way** of speed is as before: the profile is flat, and [no one change halves a probe's cost](cost-of-a-probe.md).

## After the planner was made cheaper

This is one run of seed 67013, [with the later build and the method of these runs](full-size-runs.md#with-a-cheaper-planner-and-its-new-loop). [All its figures](where-the-time-goes/seed-67013.txt) are kept. The sections after this one are of `d2581d1a`, and explain the terms.
The limits were not counted again for this seed, so those given are the ranges of the two seeds below.

| Event; vantage points | Detected; limit | Reported a path: half / 90% / last | Found 99% | Reached; limit | Verified at 120 s | Saw the undo |
|---|---|---|---|---|---|---|
| link; 270 | 2.0; 0.2 | 2.8 / 3.3 / 7.6 | 2.8 / 3.5 / 7.6 | 3.3; 1.2 | 75% | 12 / 13 / 13 |
| depeer; 400 | 5.2; 0.7 to 1.4 | 5.4 / 6.5 / 13 | 10 / 15 / 17 | 32; 0.7 to 1.4 | 14% | – |
| shift; 6 | 10; 0.5 to 1.7 | 11 / 20 / 20 | 25 / 82 / 82 | 82; 0.5 to 16 | 7% | 15 / 16 / 16 |
| peering; 399 | 6.5; 0.7 to 5 | 9.3 / 14 / 27 | – / – / – | **73% at 120 s**; 27 to 29 | 36% | – |
| hole; 65 | 14; 0.2 | 17 / 19 / – | 19 / 28 / – | 37; 0.2 to 16 | 13% | 5.1 / 5.3 / 5.3 |

| From 40 to 135 s | |
|---|---|
| A server's time | 58 to 72% computing, 16% in the kernel and sending, 1 to 2% on disk, 11 to 23% idle |
| Its 5.4 cores | planner and pool 2.2, messages 0.9, reads 0.8, applying 0.7, collector 0.4 |
| For each probe | about 140 µs, as before. The limit is 9 |
| Reads: typical; slowest 1% | 47 ms; 326. The limit is 4 |
| A vantage point's 300 probes a second | watch 142, routes 47, verifying 42, reach 40, triage 17 |

**The last were last** because they had more work: two vantage points have most of the shift. The peering has only 200 paths at each, and stalls with budget to spare, so the planner does not know which it lacks.
Servers are busy, and not waiting. Cheaper messages and a cheaper search have paid for the search's further work, and no more.

## The table

Times are seconds after the event, or after its undo. *Half / 90% / last* is over the vantage points that have paths in the event, and a dash means that they had not finished when it ended.
At the file's own seed each event lies at one to six vantage points, so seed 62001 is there too, where four of them are wide.

| Event; vantage points | Detected; limit | Met it | Reported a path | Found 99% | Reached; limit | Verified 99% | Verified at 120 s; limit | Saw the undo |
|---|---|---|---|---|---|---|---|---|
| **Seed 6** | | | | | | | | |
| link; 6 | 3.8; 0.2 | 0.0 / 0.0 / 0.0 | 3.8 / 4.0 / 4.0 | 5.0 / 5.7 / 5.7 | 5.7; 1.2 | – | 4.6%; 21% | 6.3 / 9.8 / 9.8 |
| depeer; 3, and 397 with four paths | 8.1; 1.4 | 6.4 / 7.8 / 9.2 | 9.6 / 10.9 / 12.6 | 9.6 / 10.9 / 12.6 | 12; 1.4 | 13 / 19 / – | 3.6%; 30% | 10.6 / – / – |
| shift; 2 | 6.4; 1.7 | 1.5 / 7.5 / 7.5 | 6.4 / 14 / 14 | 100 / 106 / 106 | 106; 16 | – | 6.8%; 35% | 14 / 14 / 14 |
| peering; 1 | 6.1; 0.7 | 0.5 | 6.1 | 89 | 89; 27 | – | 10%; 46% | 18 |
| hole; 1 | **61**; 0.2 | 0.0 | 61 | – | **88% at 120 s**; 16 | – | 0.2%; 75% | 8.6 |
| **Seed 62001** | | | | | | | | |
| link; 385 | 2.7; 0.2 | 1.0 / 2.1 / 5.0 | 6.5 / 7.9 / 9.8 | 6.5 / 11 / 83 | 12; 1.2 | – | 13%; 99% in 51 s | 8.5 / 9.2 / 9.2 |
| depeer; 397 | 8.8; 0.7 | 6.6 / 8.7 / 19 | 9.4 / 10 / 42 | 16 / 37 / – | 35; 0.7 | – | 65%; 99% in 6 s | – / – / – |
| shift; 395 | 6.0; 0.5 | 2.5 / 5.9 / 32 | 6.4 / 8.2 / 40 | 74 / – / – | **96% at 120 s**; 0.5 | – | 32%; 99% in 4 s | 16 / – / – |
| peering; 1, and 3 with three paths | 18; 5.0 | 4.8 at that one | 18 | – | **95% at 120 s**; 29 | – | 6.5%; 45% | – |
| hole; 400 | 14; 0.2 | 4.8 / 12 / 17 | 14 / 16 / 28 | 116 / 118 / – | 118; 0.2 | – | 27%; 99% in 26 s | 8.2 / 8.7 / 8.7 |

| The machines | Seed 6 | Seed 62001 | Limit |
|---|---|---|---|
| Loading the routes, until the last import is acknowledged | 70 s; 25 s in a run where no prober had started | 69 s | 3 s |
| Half / 90% / the last of the servers have applied them | each within 1.1 s of that, which is how often they were asked | the same | |
| Reads: typical; slowest 1% | 27 ms; 270 | 27 ms; 339 | 4 ms |
| Acknowledgements of results | 38 ms; 158 | 37 ms; 158 | 5 ms |
| Servers' time for a probe: before the events; from 40 to 135 s | 73 µs; 139 | 94 µs; 141 | 9 µs |
| Peak memory | 8.8 GiB | 9.0 GiB | |
| Wrong answers, in the worst part | 1 false event | 4 false events, 41 `false_changed`, 1 `false_unseen`, 1 wrong place | |

No promise was broken. *Reached* and the latencies are the worst of the four parts, and *detected* the best.

### How the limits were counted

- **Detecting:** the first probe of the run that told a new route from the old, which the simulator's log gives, and 0.2 s for its reply, saving it and a read. That is a bound for these probes, and allows nothing for ruling out noise.
- **Reaching:** one more probe at each vantage point after a link fails. A shift or a black hole takes each origin by itself, so it needs a probe for each moved origin, at 300 a second from each vantage point that it moved: 9,343 origins over two at seed 6.
  A peering is counted so too, although related origins could tell of each other. Routers take 10 to 15 s to converge in the three changes of policy, so a lower limit is out of reach there without guessing.
- **Verifying:** one telling probe for each path, as the greatest flow from the budgets through the paths to the routers that can tell of them, for each event alone. The busiest vantage point decides: at seed 6 it has 165,000 paths of the link, which is 550 s. The hop cap and the routers' rations add a second at most.
- **An undo** has the limit of reaching a failed link, once routers have converged.
- **Loading:** writing a server's 1.5 GB at the 490 MB/s that its disk gave while busy. **Reads:** two round trips. **Acknowledgements:** those and an fsync.
- **A probe's CPU:** each of three replicas reads the stored route, which [took 3 µs](planner-cost.md#roofline). That was not measured again.

## What they were doing

Shares of a server's 8 cores, from `/proc`, as the mean of the three at seed 6. The cores below them are from CPU profiles.

| | Loading | Before the events | Detecting, 10 to 25 s | Finding and verifying, 40 to 135 s | Undoing, 135 to 150 s |
|---|---|---|---|---|---|
| Computing | 59% | 29% | 42% | 62% | 63% |
| In the kernel, which includes sending | 18% | 20% | 20% | 20% | 19% |
| Waiting for the disk | 2% | 2% | 2% | 2% | 2% |
| Idle | 22% | 49% | 36% | 16% | 16% |
| Sent, MB/s | 14 | 14 | 8 | 9 | 8 |
| Planner and pool | 0.1 | 0.5 | 1.1 | 2.2 | 1.7 |
| Drawing the atlas | 1.8 | 0.0 | 0.0 | 0.1 | 0.0 |
| Applying the log | 2.4 | 0.4 | 0.5 | 0.6 | 1.1 |
| Answering reads | 0.0 | 0.4 | 0.5 | 0.8 | 0.6 |
| HTTP, TLS, Raft and Pebble | 0.6 | 1.1 | 1.2 | 1.1 | 1.2 |
| All of the server | 5.4 | 2.7 | 3.8 | 5.2 | 5.3 |

**Waits in a server,** from execution traces of 3 s at 20 s, in a third run at seed 6:

| Who | Waits for |
|---|---|
| A shard's planner | work 39% of the time, its turn on the planners' three cores 18%, the shard's lock 1% |
| A shard's round | Raft's commit 45% of the time, and the planner's orders 20% |
| Reads | a quorum's confirmation: 97% of all that they wait for. The shard's lock is under 1% |
| The log's writer | fsync, 34% of the time |
| Anything that could run | a core: 7 goroutines at any moment |

**Probers** sent 96.5% of their budgets in every phase, and took 0.03 cores each, half of it in the kernel. So they wait for the budget alone, and what matters is where it goes:

| Share of the budget, until 99% were found | On the event's own paths | Unanswered, for a router's ration |
|---|---|---|
| Seed 6: link; shift; peering; hole | 84%; 38 to 47%; 44%; 56% | 2% or less |
| Seed 62001: link; depeer; shift; hole, at the first 90% of vantage points | 4%; 7%; 7%; 3% | 4 to 6% |
| The same at the last tenth | 8%; 6%; 6%; 4% | 4 to 5% |
| Seed 62001: peering, at its one vantage point | 36% | 2% |

From 40 to 135 s a mean vantage point sent 118 probes a second for the watch, 83 for reach, 52 for routes, 19 to verify and 16 for triage at seed 6. At seed 62001 that was 82, 71, 9, 49 and 77.

## Why the last were last

- **Loading: waiting for others' work.** One part finishes in 12 s and starts its probers. The rest then yield to probing, and the servers draw the growing atlas over and over.
- **Detecting: the planner's proof.** The link is met within milliseconds and shown after 3 to 4 s, which go to the trace, the roll call and the pool's ruling. Those three were not timed apart.
  A black hole at one vantage point took 61 s, and 17, 73, 81 and 87 s in four other runs. Over half of that one's probes went along its paths, and verified 94 of them.
- **Finding, in a narrow event: more work.** One or two vantage points have all of it, and no other can probe their paths. They give it under half of their budget.
- **Finding, in a wide one: neither work nor a slow machine.** The last tenth have as many paths as the rest (2,550 for the link), and the same small share of probes. The shift stops at 96% after 60 s, with budget to spare.
- **Verifying: its share.** A vantage point of the wide link needs 8.5 s of its budget, and spends 4% of it there.
- **Undoing.** The de-peering was still reported 27 s after its repair began, at 146 of 400 vantage points and at 395 of 397.
- **Reads: the busiest server.** The one that leads the catalog and the pool also leads six shards of 16. It was 9 to 11% idle, and the others 12 to 32%.

## What breaks first

Cores, in every case: no server ran short of memory, disk or network. Reads give way first, then finding, and probing last. No run lost a result, broke the order or served a stale route.

| Pushed to | What broke | The measurement |
|---|---|---|
| 8,000 reads a second | Reads, once the events began | 17% refused, and a p99 of 6 s. The link was still reached in 6.3 s |
| `storm.yaml`: eight events, and IPv6 | Finding and closing. No event was reached in all four parts | The de-peering of a million paths had up to 22 duplicates, and a recall of 0.73 to 0.98. 13 late closings, 4 `false_unseen`, 1 `false_undone`, 1 repair shown as an event. 12.3 GiB and a p99 of 1.1 s, with only 200 reads a second. The host withheld 5 to 18% of the busiest server |
| The catalog's leader killed in the link's first second | Not the kill, but the return of its shards | [Below](#a-restarted-server-took-its-shards-back-too-soon) |
| `overload.yaml`, with one core for each server | Reads | 61% refused, and a p99 of 12 s. The link was reached in 6.7 s, and 1.8 million paths were imported meanwhile. Its kill was not made, by a fault of ours |
| The same in two parts | Loading | A part's import was refused for good: "probing comes first: the import had no turn" |
| Twice the paths, events and reads on the same three servers | Everything but saving results. **This is the limit of three servers** | They were 90% busy before any event. Samples fell from 83 a second to 20, the link's recall was 0.00 to 0.57, and two events were never reported. 37% of reads were refused, and **others waited for up to three minutes**, which went on after the undo. 13.6 GiB |
| `grow-12.yaml`: four times the paths on twelve servers | Following an event's paths, and its undo | The event counted 12 million paths after 15 s. But 16 clients that followed its membership had none until 40 to 60 s, and their calls took all of their 5 s. It closed about 50 s after the repair. A calm server took 4.8 cores, against 2.7 at full size for the same share. 9 false events, 209 `false_changed` |

In the last two, probing was paused after the scenario's end so that the audit could finish. Of the twelve servers' 16 parts only nine have scores, since we stopped the servers too soon.
A simulator once replied 0.3 to 0.6 s late in those two, in `overload.yaml` and in two of the three runs with a kill, so strictly those do not count.

### A restarted server took its shards back too soon

`failover.yaml` had probers waiting 7 to 13 s for orders, and we guessed that the atlas had become slower. It has: 63% of drawing one now goes to sorting destinations into classes.
But a shard should go back only to a server that has its atlas. The metrics showed a restarted server leading no shard at 63 s and six at 68, and the wait began then, not at the kill.

A server that replays an old log knows of no probers, so it says that it needs no atlas. It corrected that for each shard only after drawing that shard's, one after another, and meanwhile it had asked for them all.
It now speaks for all shards while it draws. Release 0.4.0 has the same code, and its quicker atlas made less of it.

| Seed 6, killed from 10.5 to 40.5 s | Before | After | Again |
|---|---|---|---|
| `longest_pause_s` | 6.7 | 1.4 | 1.5 |
| `longest_unplanned_s`, which is 4 to 5 with no fault | 12.0 | 8.3 | 7.0 |
| Shards back at | all six by 68 s | two by 80 s, four by 111 | two by 74 s, five by 106 |
| `reach_s` of the link | 65 | 6.3 | 96 |
| `false_events`; `false_changed` | 0; 0 | 3; 59 | 2; 6 |

The first run had other machines. Shards now come back later, and the survivors carry them for longer. Drawing the atlases of the shards that it is owed first would shorten that, and was not tried.
Both later runs had more wrong answers, on slower machines. The one false event that we followed was shown at 15 s, before the change can matter. Runs with no fault had 1 to 3, and up to 2 `false_changed`.
The wait that remains came within seconds of a shard's return, while its new planner assessed the open events' sites (`Inquiry.assess`). That is a lead, and was not proved. `failover.yaml` itself was not run.

**The last run counted one reissued probe.** A path lay in two events, and was traced once for each one's undo, under two leaders. That is no repeat if the second event lists the path, and `why` said that it did.
`bench` read only the first page of that list, and a shard that takes over 250 ms gives an empty one. It now reads on. We did not see that page, so this cause is likely and not proved.

## What stands in the way of twice the limit

| | Now, over the limit | In the way | Shown by |
|---|---|---|---|
| Detecting | 4 to 19 times; more for black holes | The proof that a change spreads, and that silence is no rationing | *Met it* against *reported a path* |
| Reaching a narrow event | 3 to 9 times, or never | Half of the budget goes elsewhere, and the rest takes 1.5 to 3 probes for each origin | The shares of the budget |
| Reaching a wide one | 10 times or more, or never | The planner does not know which paths it lacks | The shift's flat 96% |
| Verifying | Up to 8 times too few, and far fewer in a black hole | The shares, which put finding and the watch first | 19 to 49 probes a second of 300 |
| Servers' time for a probe | 15 times | No one part: the planner and pool are 41%, messages 21%, reads 14% and applying 11% | The profiles. `canvass.nextLook` alone is 10% |
| Reads | 7 times, and about 70 for the slowest | A quorum for each read, among goroutines that queue for a core | The traces |
| Loading | 8 times, and 23 beside probers | Applying, at 1 µs a path on each replica; then the atlas | The profiles |

## Making the table again

```
changewatch init secrets
# On each of the servers a, b and c:
watch.py run/server0 --server a:7400 --token-file secrets/admin.token -- \
  changewatch server --data data --cluster-key secrets/cluster.key --listen 0.0.0.0:7400 --advertise a:7400 --peers a:7400,b:7400,c:7400
# On each of four more:
watch.py run/part1 -- changewatch bench bad-day.yaml --part 1/4 --token-file secrets/admin.token \
  --servers a:7400,b:7400,c:7400 --json --explain --progress run/part1/progress.jsonl
# With those folders in one place:
gzip run/part*/progress.jsonl && table.py run
```

The scripts are in [`where-the-time-goes/`](where-the-time-goes/), beside what `table.py` printed. A run takes seven minutes, and needs two parts or more, since the servers' watchers learn its start from them.
`watch.py --trace-at 20` takes the execution trace, for `go tool trace -pprof=sync`, `syscall` and `sched`. `--kill-at` kills the catalog's leader.
The limits depend only on the scenario and its seed: copy `limits_test.go.txt` into `internal/lab/score`, and run it with `SCENARIO=FILE`.
Without servers, `eval --explain` prints each phase's half, 90% and last.

**The first two runs were scored wrongly.** When events overlapped, a part judged its vantage points by the paths of others, and the link seemed to have none left. That is fixed, and only their loading and traces are used here.
Earlier scores of overlapping events that were run in parts, such as those of `second-event.yaml` and `steady.yaml`, had the same fault.

## The questions for separate machines

These were written before the runs. At full size the servers take 15 cores and the load 18, so one machine of 32 cannot tell a server's waiting from its neighbours' work.

1. In `bad-day.yaml` at full size, on three servers with 8 cores each, where does the time go? That takes seven machines.
2. What breaks first with more reads, more events, a leader lost, or more paths on a server?
3. What breaks first with four times the paths on four times the servers?
4. Does a restarted server still keep probers waiting, once it asks only for shards whose atlas it has?
