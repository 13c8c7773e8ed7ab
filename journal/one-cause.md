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

Each run at full size showed three to six events made of stale imports, nearly all to the probers' own AS. Up to 1,800 of those gather at one hop.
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
One run, 61079, had 34 `unaccounted_paths`, in the accounts of two changes to one destination. Their cause was not found. Two of the worse events were the black holes that led to the last rule.
