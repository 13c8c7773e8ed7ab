# The main job at full size, build by build

The planner was long tuned on 30 vantage points, where the losses are not those of 400. These are the runs at the users' size by which whole builds were judged, the bad ones too.
Each pair ran in turn on one otherwise idle machine of 32 cores, once for each seed. Entries on single decisions have their own runs.

## Pooled classes and ties by evidence

`changewatch bench bad-day.yaml --seed N` on three real servers, for 65001, 65002 and 65003. A dash is an event that was not reached in 120 s.

| | 0.4.0 | `08d43bcf` |
|---|---|---|
| Reached, of 5 | 1, 2, 2 | 3, 2, 5 |
| `link`: `reach_s` | 4.0, -, 2.8 | 4.4, 2.4, 3.0 |
| `depeer` | -, 85, - | 18.6, 24.5, 7.0 |
| `shift` | -, -, - | -, -, 45 |
| `peering` | -, -, - | 72.6, -, 83.7 |
| `hole` | -, 24, 26 | -, -, 68 |
| `false_events` | 2, 1, 1 | 0, 2, 0 |
| `false_changed` | 0, 15, 1 | 0, 10, 2 |
| `duplicates` | 11, 9, 5 | 13, 17, 13 |
| Most probes a second at one router | 1,892, 2,391, 6,069 | 4,862, 2,198, 8,621 |
| p99 of reads, ms | 1,039, 428, 180 | 358, 242, 271 |
| A server's cores | 4.2, 4.7, 5.0 | 4.8, 4.8, 5.0 |
| Its peak memory, GiB | 9.0, 9.8, 10.0 | 8.5, 10.1, 9.6 |

The host took processor time from the first run of 0.4.0. Black holes and duplicates got worse.

**The gain did not carry over to drawn scenarios.** `changewatch eval --draw N`, two at a time, with 560 s allowed for each:

| Seed | Occurrences | Reached by 0.4.0 | By `d2581d1a` | What the later build missed |
|---|---|---|---|---|
| 9100 | 6 | 2 | 2 | A link of 4,400 paths (recall 0.916), a black hole of 2,243 (shown as two events), a peering (precision 0.988), and a black hole of 127,000 at one vantage point (0.891) |
| 9101 | 6 | out of time | 2 | Black holes of 572 (precision 0.72) and 157,000 (recall 0.973), a de-peering at 144 s, and a shift of 42,000 (0.724) |
| 9105 | 8 | 6 | 6 | A shift of 6,500 (precision 0.20), and a router of 1.3 million (recall 0.951), which 0.4.0 reached in 12 s |
| 9109 | 6 | 5 | 6 | |

Seeds 9104 and 9108 ran out of time on both builds. On the three that both finished it is 13 of 20 against 14.
Half of the misses are small events that are spread thinly over all vantage points, and `bad-day.yaml` has none of those. Tuning on it alone would hide them.

## Failovers, with balancers read apart and shards handed back later

`changewatch bench failover.yaml --seed N`, for 66200, 66201 and 66202. A link of 3 million paths fails, and leaders are killed, paused and cut off.

| | 0.4.0 | `24f5da28` |
|---|---|---|
| `reach_s` | 8.0, 6.2, 3.7 | 4.5, 6.3, 5.2 |
| `reissued_probes` | 0, 0, 13 | 0, 0, 0 |
| `longest_pause_s` | 4.9, 2.3, 2.3 | 1.4, 1.1, 1.1 |
| `longest_unplanned_s` | 7.6, 6.6, 5.5 | 12.4, 2.0, 2.1 |
| `false_events` | 5, 3, 1 | 2, 0, 0 |
| `false_changed` | 174, 69, 6 | 0, 0, 0 |
| `false_undone`; `false_unseen`; `late_closings`, in all three | 0; 2; 2 | 1; 0; 1 |
| Most probes a second at one router | 1,599, 4,137, 2,706 | 4,296, 4,256, 1,634 |
| p99 of reads, ms | 621, 201, 116 | 152, 147, 124 |
| A server's cores | 4.8, 4.2, 4.5 | 4.8, 4.1, 4.5 |

The wait of 12.4 s was not traced. The checks behind `reissued_probes` and `false_changed` differ between the two builds: see [repeats](bugs/traces-repeated-across-failovers.md) and [changed tests](changed-tests.md).
The later build's `changed_by_lost_way` was 0 in all three, so its `false_changed` is 0 by the earlier rule too.

## Roots, one queue, the cap and ranked candidates together: worse on real servers

`changewatch bench bad-day.yaml --seed N`, for 66001, 66002 and 66003. The later build is `68d1a705` less three things: the scorer's rule for [late refusals](bugs/audit-counts-late-refusal.md), `f7a2686d`, and a refusal of some watchlist rows.

| | `d2581d1a` | Later |
|---|---|---|
| Reached, of 5 | 4, 2, 1 | **3, 0, 2** |
| `link`: `reach_s` | 6.7, -, - | 2.9, -, 2.9 |
| `depeer` | 31, 96, - | 85, -, 12 |
| `shift`: recall | 0.92, 0.13, 0.996 | 0.88, **0**, 0.98 |
| `peering`: `reach_s` | 50, -, - | -, -, - |
| `hole`: `detect_s` | 42, 23, 12 | 9, **61, 117** |
| Undos that were seen, of 15 | 9 | **2** |
| `unaccounted_paths` | 0, 0, 0 | **25,782,601, 98,639**, 0 |
| `longest_pause_s` | 3.4, 0.9, 1.9 | **22.5**, 1.8, 4.1 |
| `unmoved_peak_paths` | 10,052, 5,281, 12,508 | **103,380, 22,476, 44,204** |
| Background events shown | 30, 51, 56 | **10, 7, 15** |
| `false_events`; `false_changed` | 0, 0, 1; 0, 3, 30 | 1, 0, 0; 0, 0, 5 |
| `duplicates` | 3, 18, 13 | 1, 6, 3 |
| Most probes a second at one router | 1,922, 2,604, 3,057 | 1,306, 1,584, 1,083 |
| p99 of reads, ms | 13,400, 706, 545 | 137, 125, 118 |
| A server's cores | 2.9, 5.1, 4.8 | 4.5, 4.6, 5.0 |

The host took much processor time from the first run of `d2581d1a`, and some from the later build's first and third.

**The cause was not known then.** Each part was judged by `eval`, which waits for a slow planner, and none of the four in the heading had run on real servers.
`eval` reached 4 of 5 on seed 62001 with this build, against 3, but took 81 core-minutes against 51, and had 6 `false_verified`. So one guess is that the planner runs out of time.
The other is that the cap now holds back triage, which would explain the fewer background events and the late black holes. `24f5da28`, before those four, [did well under failovers](#failovers-with-balancers-read-apart-and-shards-handed-back-later).
The unaccounted paths may be the scorer's old fault, or changes left pending, which would break the fourth promise. The runs' logs were not kept.

**The cause was found afterwards:** the planner was three times too slow, and [its loop](planner-loop.md) starved decisions.

## With a cheaper planner and its new loop

The question for separate machines: on three fresh seeds, how many events do three servers of 8 cores reach, beside `aa9754b6`, and where does their time go now? Each run takes seven machines.

`bad-day.yaml` ran in four parts, with both builds at the same time on different machines. The later one is `fdaf7e80` less its last small changes. Recall and precision are summed over the parts, at 120 s, and `reach_s` is the last part's.

| Seeds 67011, 67012, 67013 | `aa9754b6` | Later |
|---|---|---|
| Reached, of 5 | 2, 2, 2 | **3, 3, 4** |
| `link`: `reach_s` | 7, 3, 9 | 3, **26**, 3 |
| `depeer` | -, -, - | 63, - (precision 0.90), 32 |
| `shift`: recall; `reach_s` | 0.00, 0.22, 0.89 | 0.76, 1.00, 1.00; -, 90, 82 |
| `peering`: recall | 0.73, 0.65, 0.71 | 0.93, **0**, 0.73 |
| `hole`: `reach_s` | 48, 60, 106 | 20, 29, 37 |
| Undos that were seen, of 15 | 4, and one in part | 9 |
| `unaccounted_paths`, in the worst part | 431,043, 0, 621,331 | 0, 0, **26** |
| `false_events`; `repair_events` | 0, 1, 2; none | none; 0, **1**, 0 |
| p99 of reads, ms | 1,299, 379, 1,238 | **4,385, 2,444**, 326 |
| `longest_pause_s` | 5.8, 2.1, 13.3 | **15.9**, 3.0, 1.2 |
| The busiest server's cores; GiB | 5.7, 5.2, 5.1; 8.2, 8.4, 9.5 | 6.0, 5.7, 5.6; **12.4**, 9.7, 8.5 |

The host withheld 58% and 43% of one server in the later build's first two runs, and at most 14% in any other. A simulator replied late in one run of the later build and two of the earlier, so strictly those do not count.

- **No new peering was reached.** On 67012 it lies at one vantage point and never had an event of its own, while the de-peering's precision there fell to 0.26. On 67013 it had stopped at 73% by 45 s, with five duplicates.
- **The 26 paths** were `pending` past their deadline in one of that peering's events, on servers that were keeping up. That breaks the fourth promise, and was not traced.
- **Verifying** reached 0.18, 0.41 and 0.75 of the link by 120 s, against 0.14, 0.21 and 0.32.

Earlier runs of builds in between, on seeds that we had tuned to, reached 3 of 5 on 66002, 66001 and 62001, and 4 on seed 6.
`table.py` had said five for 66002. It counts wrong paths only at the vantage points that an event did move, so its precision flatters. Use the parts' own scores.

## Without and with routers' feeds

One idle machine of 32 cores ran `bad-day.yaml` by turns without feeds and with `feeds: own`, over real BMP. The build had the cheaper planner, but lacked the last changes to grouping and three fixes for BGP.

| Seeds 67001, 67002, 67003 | No feeds | `feeds: own` |
|---|---|---|
| Reached, of 5 | 2, 3, 4 | 5, **2**, 4 |
| `link`: `reach_s` | 7.8, 2.8, 9.8 | 10.8, 3.4, 9.3 |
| `depeer` | - (precision 0.59), 23, 114 | 59, 52, 44 |
| `shift` | - (recall 0.004), - (0.98), - (precision 0.97) | 74, 121, 45 |
| `peering` | 120.3, 44, 27 | 71, - (**recall 0.61**), - (precision 0.98) |
| `hole` | 117, - (0.88), 18 | 73, - (0.85), 18 |
| Undos that were seen, of 15 | 11 | 13 |
| `repair_events` | 1, 1 (of 52,049 paths), 0 | 0, 1, 0 |
| Other wrong answers | 1 `wrong_places` and 1 `false_stays`; none; none | **4 `false_events`** and 1 `false_changed`; none; **4 `false_verified`** and 3 `false_changed` |
| `duplicates` | 8, 2, 8 | 7, 8, 6 |
| Most probes a second at one router | 1,954, 1,769, 2,451 | 1,937, 2,329, 1,758 |
| p99 of reads, ms | 607, 153, 586 | 496, 318, 446 |
| A server's cores; its peak GiB | 5.0, 5.1, 5.1; **15.7**, 9.5, 9.4 | 5.2, 5.1, 5.3; 13.0, 9.8, 10.4 |

No run had unaccounted paths, but five of six had some wrong answer. Feeds help shifts and de-peerings. They did not help new peerings, and they add false events, so the aim that nothing gets worse is not met.
With the seeds above, the build reached 19 of 30 without feeds. Reads are slower than the 118 to 137 ms of `aa9754b6` on such a machine, when its planners had fewer cores and found less.
