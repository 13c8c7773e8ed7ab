# What makes sites one cause

At full size, five events within 12 s swallowed each other, and large events reported up to 1.3 million paths that never moved.

## Why a busy hop reported paths that never moved

The guess was that a wide site just before a border is at fault, and should be dropped. It is only where the fault showed.
A build that printed every sample beside the simulator's truth found three biases, all in what counts as a fair sample.

| Bias | Seen in `bad-day.yaml` | Mended by |
|---|---|---|
| A sample was passed to every site on its path, and counted as fair in each | Seed 62005: a hop of 7.7 million paths, of which 0.3% had moved, had a record of 1,343 moves to 576 stays. Its own samples had about 50 moves. The rest were drawn at small emptied sites beyond it. It reported 981,000 paths | A sample is fair only where it was drawn |
| Away from the site's own TTL, a path with a chance over 0.8 is not taken to have stayed. Its move is counted | Seed 62001: among such paths 70% had moved, and the record said 97% | Such a check is not fair |
| A restart forgets the stays, and keeps the moves | Seed 62001: 139,742 paths just after a restart | The site waits for 32 samples again before it reports more |

**What failed.** Taking an unchanged reply at a far TTL for a stay, however likely the move was. At one link 1,408 of 1,820 such stays were false, since a detour of the same length rejoins the route.
The core link's `reach_s` went from 7 s to 22 s.

## Why events swallowed each other

Each join was logged with the rule that made it, and labelled by the true events of the two sides. In 24 runs of `crowded.yaml`, lying in one AS at one time made 36 of the 68 wrong joins, and 39,000 of their 69,000 paths.
In drawn runs it made 115 right joins and 2 wrong ones, so it could not simply go: a link's two directions and families have nothing else in common.

- **One AS ties only what one fault can explain.** That is a link which was dead at the first look, or a hop whose paths keep their ASes. A site whose paths leave a border is tied by that border.
- **A third of the smaller event must be tied.** One site can hold two events' paths, and used to carry all the rest with it.
- **A border on the way is no key.** With probers in one provider, nearly every change also leaves that provider's border. Traces alone cannot tell it from the cause, but the number of routes that cross it can. Roll calls bring that back at no probe.
- **Keys follow the routes that paths settle on.** At full size a site has its 60 traces in two seconds. On seed 62003 those all showed paths moving to the session's next link, so the first link never showed its border, and the de-peering stayed two events (`largest_120` 0.74, and 1.00 with this). Sites now send four more traces a second while routers converge, and the older ones fade.
- **Evidence that widens a tie.** Dead links that share a neighbouring hop are one router's. A dead link of the family that an event lacks, in its AS, is its twin. Both hold for 35 s.
- **Black holes.** Two were one if any two of their parts were found within 4 s, anywhere. Parts are found for minutes, so now the events' first signs must be that close.

A merge did not keep the smaller event's leads. That had not mattered while sites joined at once. With later ties, a story of a relapse failed on 7 seeds of 14.

## Imports alone

Each run at full size showed three or more events made of stale imports, nearly all to the probers' own AS. Up to 1,800 of those gather at one hop.
Such a site was trusted because its hop had answered, but it had answered other paths. Now that counts only if the hop has stopped. Otherwise like routes must have gone the old way,
and inside an AS all routes between the same two routers are like routes. The wider vote alone, without the first rule, left as many events as before. With both, none to one is left in a run.

## What each step gained

`crowded.yaml`, which is [beside this entry](one-cause/crowded.yaml), on seeds 62101 to 62124: 144 events. These seeds were tuned on. Each row includes those above it. Any change reshuffles the runs, so differences of about 4 are noise.
"Never moved" adds up each event's worst second.

| | Reached | Recall under 0.5 | Precision under 0.99 | `largest_120` of 0.95 | Placed | Duplicates | Never moved |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 70 | 15 | 34 | 113 | 53 | 90 | 52,000 |
| Far stays believed (failed, and undone below) | 66 | 19 | 34 | 110 | 54 | 98 | 243,000 |
| One AS ties no change at a border | 75 | 9 | 28 | 114 | 72 | 108 | 27,000 |
| Samples fair only where drawn; a third must be tied; no border on the way | 82 | 7 | 23 | 122 | 74 | 102 | 10,000 |
| Far stays undone; one-sided checks not fair; four traces to be inside an AS | 88 | 4 | 19 | 121 | 77 | 106 | 7,000 |
| Imports alone; one router | 92 | 2 | 19 | 126 | 81 | 101 | 8,000 |
| Settled keys; no hop on the way; families; black holes | 90 | 4 | 23 | 127 | 78 | 98 | 15,000 |

The ideas that share a row were not measured apart. The last row gains nothing here: it is for full size and for IPv6.

29 small drawn runs (61003, 61007 and so on, 196 events), with all but the families and the black holes:

| | Reached | Recall under 0.5 | Precision under 0.99 | `largest_120` of 0.95 | Placed | Undo in 20 s | Duplicates | `false_events` | `false_changed` |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 124 | 7 | 11 | 174 | 93 | 116 | 119 | 3 | 47 |
| This | 130 | **11** | **17** | 179 | 97 | 120 | 90 | 1 | **53** |

`false_undone` fell from 3 to 0, and `late_closings` from 19 to 15. `wrong_old_routes` rose from 0 to 4 in one run, `repair_events` from 0 to 1, and `wrong_places` from 2 to 3.
One run, 61079, had 34 `unaccounted_paths`, in the accounts of two changes to one destination. They were [a fault of the scorer](bugs/audit-counts-late-refusal.md). Two of the worse events were the black holes that led to the last rule.

## At full size

`eval` of `bad-day.yaml`, on seeds that were tuned on. The runs were cut short to save time, so recall is lower than at two minutes, and nothing was undone.
"Never moved" is the most that one event reported in any second.

| Seed | Build | Ended at | Precision of `depeer`, `shift`, `peering` | Their recall | Never moved | `false_events` | `false_changed` | Duplicates | `link`'s `reach_s` |
|---|---|---|---|---|---|---|---|---|---|
| 62001 | 0.4.0 | 165 s | 0.60, 0.58, 0.95 | 1.00, 0.01, 0.80 | 149,000 | 2 | 25 | 16 | 7.0 |
| | Fair samples and ties | 65 s | 0.97, 0.97, 0.97 | 0.99, 0.94, 0.01 (withheld until 40 s old) | 10,000 | 0 | 10 | 8 | 10.5 |
| | All, and the first patch below | 75 s | 0.99, 0.97, 0.98 | 1.00, 0.98, 0.60 | **139,000** | 0 | 5 | 14 | 8.5 |
| | That, with pooled classes and the second patch | 70 s | 1.00, 1.00, 0.98 | 0.99, 0.99, 0.76 | 2,000 | 0 | 0 | 14 | 9.0 |
| 62003 | 0.4.0 | 165 s | 0.96, 0.66, 1.00 | 1.00, 0.83, 0.00 | 316,000 | 2 | 17 | 6 | 4.0 |
| | Up to one router | 100 s | 1.00, 1.00, 0.70 | 1.00, 0.90, 1.00 | 3,000 | 1 | 3 | 15 | 3.5 |
| | With settled keys | 70 s | 1.00, 1.00, 0.85 | 1.00, 0.83, 1.00 | **139,000** | 1 | **64** | 11 | 3.5 |
| | All, and the first patch | 75 s | 1.00, 1.00, 0.78 | 1.00, 0.78, 1.00 | 16,000 | 1 | 0 | 17 | 4.0 |

The 139,000 on 62003 were at a site that a hop's key had implied. Such a hop now needs a roll call. On 62005, the peak fell from 1,172,000 to 23,000 with the first ties and samples.
On 62001 the link is found by another first site in each build, so its `reach_s` may be noise. It was worse in every run.
0.4.0's 316,000 counts all that an event ever reported, so it is not the same measure.

Two seeds that nothing was tuned on, with the merged build, ended at 100 s. The machine had no room for 0.4.0 on the same seeds, so they are unpaired.

| Seed | Reached | Never moved | `false_events` | `false_changed` | Duplicates | What is lost |
|---|---|---|---|---|---|---|
| 63001 | 2 of 5 | 6,000 in all | 0 | 0 | 12 | `link` has a precision of 0.973, so it is not reached |
| 63002 | 2 of 5 | **237,000** in all | 0 | **21** | 17 | **`peering` is swallowed**, and `depeer` has a precision of 0.79. `false_stays` is 2 |

Neither loss was traced.

## What is left

- **Sites at sprayed hops** were the largest source of wrong answers, and [have been mended](one-reading.md). The first patch above repeated a roll call's moves wherever some paths had stayed.
- **A restart keeps a class's one stale move, and drops its hundred stays.** That is the guess for the 139,000 on 62001. [The patch](one-cause/restart-forgets-stray-moves.patch) ran once, in a run that had no such site, so it is unproven.
- **A new peering takes in other events' small sites**, by a border or hop that both have left (62003). A narrow site's keys are not yet held against the traffic.
- **Duplicates have not fallen at full size.** Most are a de-peering's side effects: paths to the same origins that never crossed its border. Only the origin ties them.
- **A session's first dead link** still joins a link of its AS that failed seconds before, if it had not been heard between (`crowded` 62102). Only a split can mend that, and a split needs the ledger to pass proofs between open events.
- A path that stayed cut off between two events has the cut as its old route until it is traced again. Those now go first, which shortens that time and does not end it.
