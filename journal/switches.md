# Switches: where a path is, without events

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem, and how we knew

The planner stores where a path is as which event moved it, in sixteen places. 70 of the 97 bugs in planning came of that. A prototype of
186 lines, with whole links and no events, halved the wrong routes where link failures overlap. It lost on single events of other kinds,
43% wrong against 27%, and misplaced 0.06% of untouched paths.

So we built the model beside the planner, listening only, and fixed four conditions beforehand for going on with it.

## The verdict: two conditions met, one nearly, one missed

102 unseen drawn runs, each with two elections and four imports: seeds 10003 to 10383 of 30 vantage points, and only six of 60
(10002, 10006, 10018, 10022, 10026, 10034), which take up to 20 CPU minutes and 10 GiB to replay. And 20 unseen runs of
[a failed detour](switches/failed-detour.yaml), [a flap](second-look/flap.yaml) and [a healed black hole](bugs/n-healed-black-hole.yaml).
The planner is that of `77dbc89`, the model that of `7c26c49`. They were replayed once, and their misses not studied.
A ratio is the model's wrong routes over the planner's, with a 95% interval from resampling runs.

| Condition | Planner | Model | Ratio | In the stories | Verdict |
|---|---|---|---|---|---|
| Match the planner on single events | 24.8% | 22.6% | 0.91 (0.88 to 0.93) | 0.78 | **Met,** for every kind |
| Halve its errors on overlaps | 55.5% | 32.3% | 0.58 (0.48 to 0.68) | 0.50 | **Narrowly missed** |
| ... two in force | 54.9% | 34.8% | 0.63 (0.53 to 0.74) | 0.69 | |
| ... one of two undone | 56.6% | 28.1% | 0.50 (0.32 to 0.65) | 0.27 | |
| Misplace no more untouched paths | 0.007% | 0.021% | 3.1 (1.8 to 6.3) | 1.1 | **Missed** |
| The same answers in any order | | 122 of 122 | | | **Met** |
| *A later round of a flap* | 16.7% | 11.7% | 0.70 (0.51 to 0.93) | 0.33 | |
| *All undone* | 2.6% | 1.3% | 0.50 (0.35 to 0.78) | 0.72 | |

The six runs of 60 alone give 0.92, 0.71 and 2.2 for the first three conditions, and 2.7 for later rounds.

Which paths have moved, at 120 s or just before the undo, for the planner and then the model. A path counts as found whichever event or switch lists it.

| Kind | Occurrences | Recall | Precision | Both 0.99 | Wrong routes, one event |
|---|---|---|---|---|---|
| `blackhole` | 95 | 0.882; 0.888 | 0.991; 0.996 | 39; 30 | 27.2%; 23.1% |
| `depeer` | 80 | 0.991; 0.992 | 0.996; 0.999 | 61; 65 | 30.0%; 28.4% |
| `link_down` | 236 | 0.968; 0.968 | 0.992; 0.992 | 176; 188 | 13.6%; 12.7% |
| `link_up` | 35 | 0.882; 0.922 | 0.993; 0.999 | 23; 21 | 19.7%; 15.6% |
| `new_peering` | 45 | 0.860; 0.880 | 0.981; 0.974 | 10; 8 | 42.2%; 39.2% |
| `prefix_shift` | 70 | 0.930; 0.929 | 0.996; 0.981 | 35; 27 | 45.9%; 44.6% |
| `reweight` | 65 | 0.927; 0.946 | 0.970; 0.999 | 37; 45 | 14.1%; 11.7% |
| `router_down` | 76 | 0.985; 0.992 | 0.993; 0.995 | 53; 66 | 14.8%; 12.7% |
| All | 702 | 0.942; 0.949 | 0.990; 0.992 | 434; 450 | 24.8%; 22.6% |

At those moments the planner listed 1.11 million paths that had not moved or were back, and the model 0.39 million. The medians go the other way: 34 and 103.
Of the model's wrong routes, 59% are of moved paths whose detour it composed wrongly or not to the end, 17% were in doubt, 16% at no switch that was on, and 5% had not moved.

[One run at full size](switches/full-size.yaml) was looked at three times, with no election for the model and no shuffle. Both sides had both events at 0.998 or better.
The model had 61 of 1,088 moved routes wrong against 42, and 5 of 56,508 untouched ones against none. It listed 26,016 unmoved paths in two censuses, against 642.

**We would go on.** On probes that another method chose, the model finds as much, errs less on moved paths, and needs no rule for an order of events.
But it gains no reach by itself, it must not yet decide what is shown as moved, and it costs too much for a server.

## How it was tuned

On 20 recordings of 30 vantage points, seeds 2003 to 2079, and 12 of the three stories. Each step mended the largest labelled errors.
To save time, the rows from the third on look only at half the censuses and at one moment after the last, and the model has no elections in them.
The first six columns are wrong routes: percentages, and then a count among 1.75 million looks. "Whole" counts the occurrences whose
list of moved paths had both recall and precision of 0.99. A row with several changes was not taken apart; the next table has those that were.

| | One event | Two in force | One of two undone | Later round | All undone | Untouched | Recall | Whole |
|---|---|---|---|---|---|---|---|---|
| *The planner, at every look* | 18.5 | 34.0 | 60.4 | 17.9 | 3.3 | 0.001% | 0.950 | 98 of 144 |
| Each switch learns alone ([code](switches/no-kin.patch)) | 24.4 | 38.0 | 19.3 | 16.9 | 1.5 | 0.054% | 0.927 | 78 of 144 |
| *The planner, on the shorter set* | 19.1 | 42.0 | 59.7 | 14.0 | 3.7 | 3 | 0.976 | 50 of 72 |
| Kins; peers counted in the order of time; silence as a vote; one place for a black hole | 20.6 | 34.5 | 13.9 | 19.1 | 1.1 | 397 | 0.951 | 39 |
| A move keeps only its own zone; kin must be on together; balancers from traces | 19.3 | 30.8 | 14.4 | 9.1 | 1.0 | 245 | 0.953 | 42 |
| Balancers from checks; a stay is weighed by what was known before it | 19.1 | 32.4 | 14.0 | 9.6 | 0.9 | 175 | 0.955 | 42 |
| Gates; `novelty` 1.5; blocked detours left out | 19.5 | 30.4 | 15.1 | 9.6 | 1.1 | 76 | 0.953 | 44 |
| Links into silence; one origin's stays are one witness; old stays fade; `novelty` 0.8 | 19.4 | 33.2 | 14.7 | 18.1 | 0.8 | 90 | 0.970 | 53 |
| The best-known switch goes first; predictions go on along other switches' moves | 18.9 | 28.8 | 13.9 | 8.7 | 1.0 | 111 | 0.971 | 53 |
| A path that is still away after 10 s is weak news | 19.0 | 25.7 | 13.9 | 8.6 | 1.1 | 88 | 0.971 | 54 |
| A flap is no balancer; routes that broke in convergence left out; empty dark traces | 18.5 | 26.2 | 13.7 | 9.5 | 1.0 | 94 | 0.971 | 53 |

Each of these was tried alone, against the build of its day. [options.patch](switches/options.patch) puts most of them back into `4345ba1`.

| Change | One event | Two in force | Untouched | Kept |
|---|---|---|---|---|
| `sure` 0.8; 0.95 | −0.1; +0.7 | −0.9; +1.8 | +48%; −33% | No |
| `priorWeight` 3; `forkCost` 4 | +0.1; +0.2 | +0.6; +0.5 | −21%; −14% | No |
| `novelty` 2 in place of 0.5 | +0.3 | +0.1 | −31% | 0.8, so that eight origins are enough |
| Gates on the hops before and after the link | +0.2 | +0.2 | −37% | Yes |
| Gates on the source and the next AS | +0.1 | +1.5 | −39% | Yes |
| Gates on those hops, and on entry and exit too | +0.4 | +2.0 | −52% | No |
| A gate on the vantage point, as the planner has | 0 | +0.9 | −10% | No |
| Gates at a whole link too, if its kin is divided; and one on the origin | +0.1; +0.4 | +0.1; +0.4 | −31%; −51% | No: whole occurrences fell from 54 to 50; 49 |
| No move unless the detour is known to its end | 0 | 0 | −9% | No |
| Leaving out detours across a switch that has come on since | +0.1 | −3.3 | 0 | Yes |
| Leaving out all moves from before routers converged | +0.2 | 0 | 0 | No |
| Only one switch of a kin to a route | 0 | +2.3 | 0 | No |
| Filing a trace under the switches of a detour's detour, by its hops | 0 | 0 | 0 | No |
| Composing with the path's own check | −0.3 | −0.4 | 0 | Yes |
| Going on along other switches' moves | −0.3 | −2.8 | 0 | Yes |
| Holding back the newest eighth of a switch's moves, to build fewer books | +0.2 | +0.4 | 0 | A fiftieth |

## What we chose, and why

**Blame by rank, in place of a greedy cover.** A greedy cover takes all moves in one place, again at every tick. Here each link is ranked from its
own sums, and each move picks the best link of its zone. A failed link has at least the moves of any other hop that its paths left, and no stays.
The price is small stray switches, where a few moves missed the true link. We did not build the greedy cover for comparison.

**Votes are counted again, not carried.** A path's votes are a function of its facts and the board. When a link changes, the paths with a fact at
it vote anew, and their sums replace the old ones. That is why neither order nor an election matters, and it is also most of the cost.

**A tree over what peers did, and not over traits.** A tree that forks on the origin has a leaf for each, learns nothing of those it has not
seen, and cannot share an origin among exits. Asking "what did its peers by origin do?" has six answers, and each earns its own record.

**Kins.** The design has each switch learn alone, and that lost: a depeering makes dozens of switches with a few traces each. A kin looks like
an event, but owns no path and no time, and is worked out anew at each decision.

## What failed, and wrong guesses

- **Leaving one sample out** to judge a likeness. The planner verifies what it believes, so nearly every sample has a twin, and paths with no peer had no record. Counting only earlier samples gave them one.
- **A black hole as the link after it.** One hole became dozens of switches with a trace each. With both kinds at once, silences went to one and stays to both: 40% wrong, against the planner's 19%.
- **Learning who from all of a spell, and then testing the spell by it.** The stays of an undo taught the tree that such paths stay, and the switch never went off.
- **Replies that alternate within 15 s as a balancer.** One quick flap then hid a link for as long as its facts lasted.
- **"Nothing depends on itself."** Which earlier route a trace was compared with depended on blame, and blame on that. One story of twelve then never came to rest. The tests now fail after ten exchanges, though none of them has that very case.
- We expected replay to be ten times as fast as `eval`. It is about twice with 30 vantage points, and no faster with 60, since the model is most of the work.
- We aimed at 1,500 lines. It has about 3,400, or 2,800 without comments and blank lines.

## Cost

On one core of an AMD EPYC that was shared with other work, so times may be off by half. The first five are the package's benchmarks, for one shard of full size whose routes cost nothing to read.
The bounds are estimates, at 100 ns for a miss of the cache.

| Work | Measured | Bound |
|---|---|---|
| File a confirmation | 0.8 µs, 40 bytes | 0.3 µs for three misses; 12 bytes |
| `RouteAt` of an untouched path, or without a switch | 0.9 to 1.6 µs | 0.2 µs |
| `RouteAt` of a predicted path | 3.6 µs | 0.3 µs, with one prediction for each class |
| `MovedBy` at a whole link | 1.4 µs: 3 million paths in 0.3 s on each of 16 shards | Next to nothing, from the hop index |
| A second of a failure that has 30,000 samples | 50 to 95 ms; 40 KB sent, 2.8 KB logged | 1 ms for its 250 new facts |
| Full size, all shards and the pool, deciding every 5 s | 10 cores, and growing, after 69 s; the judge's looks included | 0.1 core |
| Its memory | 6 GiB for the first 120 s, garbage included | 0.2 GiB |
| Listing the paths of all its 6,000 to 8,000 switches | 200 CPU seconds | |

So work does not yet follow what changes. After 120 s that run had 12,066 switches for two events, and 1.9 million paths had votes.
Counting votes again took eight times as long as the pool's decisions. Confirmations alone would fill 10 GB over all shards in 35 minutes.
Nothing is listed by class yet, since a destination is a trait of its own.

## The take-over

Each step lands alone, is compared in pairs, and deletes what it replaces. Files are in `internal/plan` unless named otherwise.

| Step | Work | Deletes |
|---|---|---|
| 0. Make it fit | The first three points below | |
| 1. Run it | The leader feeds a `Shard` from its findings, and `model.Report` rides in the call to the pool. The catalog logs `News`, and its checkpoint holds `Board.All`. The leader logs states and routes, so that applying an entry runs no predictor | |
| 2. Old and new routes | `RouteAt` with and without an event's switches, in `gather.go`, `roll.go` and `latecomers.go` | `routeAtOnset`, `believed`, `BestGuess`, `routes/`, each round's detour book |
| 3. Returns and undos | An event is undone when its switches are off, and no longer observable when they are unknown. The panel only chooses probes | `vantage.detours` in 17 files, `returned`, `bygone`, `gap`, `healed`, `home`, `latecomers`, `leftovers`, `passing`, `stranded`, `pool/returns`, `pool/leftovers` |
| 4. Current routes | Current if `RouteAt` gives the newest trace, unpredicted and with little doubt | In `store/shard`: `detoured`, `home`, `midst`, `muffled`, most of `moves` and `suspicions` |
| 5. Who moved | `MovedBy` lists the paths, and `Doubt` ranks the next probes | `belief/`, `claims`, `guests`, `orphans`, most of `gather`, `part` and `assess` |
| 6. Events | Switches that flip together and share a place | `behind`, `missed`, `steady`, `cause/cover`, `cause/relapse`, `cause/steady`, `pool/patience`, most of `dossier` and `pool/events` |

What must be settled on the way:

- **Its cost.** The pool learns a kin from all its samples whenever one is added, and compares all switches' moves at each decision. Learn again only when the samples have grown by a share, and compare only what changed. A shard counts all of a path's votes again for each new fact, and keeps each as an object of its own. Keep confirmations for minutes, not for 35.
- **Too many switches.** Each background change of a few destinations makes one, and every reply at its link then votes. A switch of one origin should hear only that origin's paths. Past 20,000 the smallest are dropped, and order may then matter.
- **Untouched paths.** Probes go where moves are expected, so the tree is too sure elsewhere. The search should probe first the paths that are predicted and have no peer on their leg. Until then, show a path as moved only at a higher chance than `RouteAt` uses.
- **Facts must outlast a leader.** The replay gives a new leader all the facts again. Today's store keeps traces but not confirmations, so followers must keep the checks too, or a new leader will think that fewer paths stayed. We did not measure that.
- **Classes must agree between shards.** The replay draws them once, from eight vantage points. Today each shard draws its own.
- **`Store.First` and `Through` are of the route from before the facts,** where the store indexes the newest. `Fold` is called as the horizon moves, and must become a log entry.
- **Old switches do not learn.** Once its first facts are forgotten, a kin keeps the tree that it had. Only one story tests forgetting; no recording is that long.
- **Reports must come in order.** After one that may be lost, the next must be whole.
- **A link with no traced move has no switch,** however many checks have failed there. The search must trace after an unexplained reply.
