# The figures behind the manual's benchmarks

Every run behind [benchmarks](../docs/benchmarks.md) and the one-machine table of [sizing](../docs/sizing.md), the bad ones too.
The seeds were chosen before any result was seen, and nothing was tuned on them. No run was repeated or left out.

Each batch had a fresh machine of 32 AMD EPYC cores and 128 GiB to itself. Runs on real servers went one at a time, old and new builds by turns. Runs of `eval` went five or six at a time.
A dash is an event that was not reached, or an undo that was not seen. Wrong answers that are not named were 0.

## The final build, beside 0.4.0

`changewatch bench scenarios/bad-day.yaml --seed N --json`, at `9aff3125` and `5c24710f`, each with its own scorer. Each cell has seeds 68001, 68002 and 68003.

**The host withheld processor time from both runs of the first seed:** 2,740 core-seconds from 0.4.0's, or 18%, and 734 from the final build's, or 8%. The other runs lost under 3.
In that run of 0.4.0 the simulator replied 270 ms late, so strictly it does not count. [The next section](#the-first-working-version-beside-040) has an undisturbed one.

| | 0.4.0 | `5c24710f` |
|---|---|---|
| Reached, of 5 | 0, 4, 3 | 2, 5, 5 |
| `link`: `reach_s` | - (precision 0.73), 3.4, 3.4 | 6.4, 3.3, 4.7 |
| `depeer` | - (recall 0.011), 23.9, 12.9 | 26.5, 28.8, 10.2 |
| `shift` | - (0.715), 78.6, 118.4 | - (0.918), 30.8, 59.7 |
| `peering` | - (0), - (0.926), - (0.643) | - (0.989), 80.1, 108.2 |
| `hole` | - (0.047), 115.9, - (0.939) | - (0.975), 63.6, 91.8 |
| `link`: `undo_s` | -, 4.6, 6.0 | 25.6, 2.3, 2.8 |
| Undos that were seen, of 5 | 1, 4, 3 | 2, 4, 5 |
| Mean `verified_120` | 0.02, 0.08, 0.05 | 0.27, 0.11, 0.07 |
| `duplicates` | 5, 3, 2 | 6, 3, 0 |
| `unaccounted_paths` | 97,693, 0, 0 | 0, 0, 0 |
| `false_events`; `false_changed` | 0, 3, 2; 31, 206, 6 | 0, 0, 0; 2, 2, 0 |
| `false_unseen`; `wrong_places` | 0, 1, 0; 0, 0, 0 | 0, 0, 0; 1, 0, 0 |
| `changed_by_lost_way` | not scored | 4, 11, 0 |
| Most probes a second at one router | 4,518, 5,226, 4,309 | 1,593, 1,890, 5,382 |
| p99 of reads, ms; share refused | 16,530, 138, 86; 0.49, 0, 0 | 349, 86, 45; 0, 0, 0 |
| p99 of acknowledgements, ms | 309, 124, 93 | 274, 139, 64 |
| `longest_pause_s` | 4.7, 0.4, 0.7 | 1.4, 1.2, 0.5 |
| `longest_unplanned_s` | 7.2, 1.0, 3.1 | 9.0, 1.7, 0.6 |
| A server's cores | 3.0, 4.5, 4.7 | 4.1, 5.1, 4.0 |
| Its peak memory, GiB | 7.7, 8.6, 7.8 | 8.6, 9.7, 7.7 |
| Its disk, GB | 1.45, 1.51, 1.43 | 1.53, 1.52, 1.45 |
| The import, s | 22, 15, 13 | 22, 16, 14 |

The two builds count `false_changed` by [different rules](changed-tests.md). By 0.4.0's, the final build would have up to 15 more.
Fifteen events are few: 0.4.0 reached 3 and then 4 on the same seed. The differences in cores and memory are within that build's own range, but for the second seed's 5.1 cores and 9.7 GiB.

### A failover

`changewatch bench scenarios/failover.yaml --seed 68001 --json` ran once, at `5c24710f`. It broke no promise in 1.7 million results and 537,000 reads, and had one wrong answer, a `false_unseen`.
`reach_s` was 5.6 and `undo_s` 3.7, with 2 duplicates. `longest_pause_s` was 1.2, `longest_unplanned_s` 3.5, `longest_unavailable_s` 1.0 and `recovery_s` 17.
The p99 was 102 ms for reads, of which 0.2% were refused, and 132 ms for acknowledgements. A server took 4.9 cores and 9.7 GiB.

## Without and with feeds

`changewatch eval scenarios/bad-day.yaml --seed N --feeds WHICH --json`, at `5c24710f`. Feeds were not run on real servers with this build.

| | `none` | `own` |
|---|---|---|
| Reached, of 5 | 5, 5, 3 | 4, 5, 3 |
| `link`: `reach_s` | 16, 3.5, 5 | - (precision 0.987), 3.5, 5 |
| `depeer` | 19, 21, - (precision 0.86) | 21, 31, - (precision 0.86) |
| `shift` | 85.5, 33.5, 61 | 120, 16.5, 85.5 |
| `peering` | 56, 72.5, 88.5 | 43, 43.5, 63 |
| `hole` | 88.5, 97.5, never detected | 92.5, 49.5, never detected |
| Undos that were seen, of 5 | 4, 5, 4 | 5, 4, 4 |
| Mean `verified_120` | 0.35, 0.11, 0.07 | 0.25, 0.15, 0.07 |
| `duplicates` | 1, 7, 0 | 5, 4, 2 |
| `false_events`; `false_changed` | 0, 0, 0; 0, 0, 0 | 1, 0, 0; 6, 0, 1 |
| `changed_by_lost_way`; `false_degradations` | 13, 8, 0; 2, 0, 0 | 7, 11, 0; 1, 0, 0 |
| `unmoved_peak_paths` | 593, 5,413, 50,431 | 67,073, 12,737, 2,041 |
| Most probes a second at one router | 4,228, 2,171, 3,593 | 3,640, 1,863, 5,425 |
| User time, minutes | 34, 34, 23 | 39, 36, 27 |

On 68003 the de-peering's surplus is about as large as the black hole, so we infer that it took the hole's paths. That was not traced. Real servers told the two apart on that seed.

## The first working version, beside 0.4.0

`changewatch bench scenarios/bad-day.yaml --seed N --json`, by turns. `3bf03bd` draws other events from the same seed, and its scorer knows fewer kinds of wrong answer.
Its simulator replied late on the first two seeds, by 357 and 324 ms, so strictly those do not count. Each cell has seeds 68001, 68002 and 68003.

| | `3bf03bd` | 0.4.0 |
|---|---|---|
| Reached, of 5 | 0, 0, 0 | 1, 3, 3 |
| `link`: `reach_s`; recall | none; 0.004, 0.995 (precision 0.68), 0.011 | -, 3.3, 3.8; 0.999 (precision 0.76), 1, 1 |
| `depeer` | none; 0, 0.017, 0.002 | -, 19.9, 10.8; 0.024, 1, 1 |
| `shift` | none; 0.375, 0, 0.018 | 124.5, 46.9, 89.3; 0.983, 0.999, 0.999 |
| `peering` | none; 0, 0.008, 0.467 | 47.7, -, -; 0.996, 0.738, 0.835 |
| `hole` | none; 0, 0.416, 0 | none; 0.942, 0.066, 0.968 |
| Undos that were seen, of 5 | 0, 0, 0 | 2, 3, 3 |
| `unaccounted_paths` | 2,143,973, 7,627,414, 40,330,862 | 0, 0, 0 |
| `false_events`; `false_verified` | 0, 5, 3; 2, 11, 0 | 1, 4, 1; 0, 0, 0 |
| `false_changed`; `false_unseen` | not scored | 105, 376, 17; 2, 1, 2 |
| Most probes a second at one router | 4,184, 5,184, 9,887 | 3,286, 3,218, 4,352 |
| p99 of reads, ms | 185, 331, 85 | 151, 106, 55 |
| p99 of acknowledgements, ms | 760, 1,363, 832 | 122, 102, 66 |
| `longest_pause_s` | 5.0, 8.9, 4.5 | 0.5, 0.9, 0.4 |
| A server's cores | 5.3, 5.9, 5.4 | 4.6, 5.0, 4.1 |
| Its peak memory, GiB | 10.3, 10.4, 9.5 | 8.4, 8.6, 7.5 |
| Its disk, GB | 1.76, 1.64, 1.65 | 1.53, 1.53, 1.41 |
| The import, s | 24, 14, 13 | 17, 14, 13 |

## The rivals

`changewatch eval scenarios/bad-day.yaml --seed N --strategy NAME --json`, at `3eb25180`. None reached an event, or saw an undo. Each cell has seeds 68001, 68002 and 68003.

| | `zones` | `dtrack` | `sweep` |
|---|---|---|---|
| `link`: `recall_120` | 0.007, 0.402, 0.961 | 0, 0.020, 0.003 | 0.001, 0.005, 0.004 |
| `depeer` | 0.992 (precision 0.73), 0.040, 0.205 | 0.053, 0.006, 0.017 | 0.004, 0.004, 0.010 |
| `shift` | 0.049, 0.309, 0.066 | 0.004, 0.025, 0.012 | 0.004, 0.005, 0.005 |
| `peering` | 0.729, 0.029, 0.083 | 0.046, 0.005, 0.010 | 0.005, 0.007, 0.005 |
| `hole` | 0.015, 0.223, 0.008 | 0.021, 0.047, 0.011 | 0.009, 0.007, 0.003 |
| Mean `recall_120`; `verified_120` | 0.27; 0.27 | 0.019; 0.017 | 0.005; 0.005 |
| `false_events` | 60, 40, 56 | 38, 20, 32 | 40, 23, 11 |
| `false_changed` | 926,312, 385,597, 180,204 | 7,101, 10,000, 3,470 | 7,105, 12,635, 1,985 |
| `false_stays` | 3,694, 127,742, 31,423 | 0, 0, 0 | 0, 0, 0 |
| `false_complete` | 3, 4, 4 | 5, 5, 5 | 5, 5, 5 |
| `repair_events`; `false_undone` | 9, 1, 1; 0, 0, 0 | 6, 0, 1; 1, 1, 0 | 4, 1, 0; 0, 0, 2 |
| `unaccounted_paths` | 0, 0, 0 | 0, 1, 0 | 0, 0, 0 |
| Most probes a second at one router | 12,746, 5,724, 20,937 | 1,587, 1,330, 1,892 | 3,408, 2,763, 1,354 |
| User time, minutes | 143, 90, 50 | 20, 19, 17 | 16, 14, 13 |

The rivals do not keep to `hop_cap`. That is how `zones` verified 0.96 of the third link, where the bound under the cap is 0.09.

## Drawn scenarios of full size

`changewatch eval --draw N --json`, at `1e9ee522`. There was no time to repeat them on the final build, which has later changes to repairs, relapses and feeds.
They are the first seven full-size seeds from 68100. Each took 57 to 101 minutes of user time, and 19 to 24 GiB. They happened to draw no new peering.

| Seed | Reached | Wrong answers | `false_degradations` | Most probes a second at one router |
|---|---|---|---|---|
| 68100 | 6 of 6 | none | 3 | 3,166 |
| 68101 | 7 of 8 | 3 `repair_events`, 1 `false_changed`, 7 `false_stays` | 1 | 4,800 |
| 68104 | 6 of 8 | 1 `false_unseen`, 3 `late_closings` | 0 | 4,623 |
| 68105 | 4 of 6 | 2 `late_closings`, 4 `false_changed` | 2 | 3,169 |
| 68108 | 5 of 6 | 2 `late_closings`, 1 `false_changed` | 1 | 4,158 |
| 68109 | 3 of 6 | 1 `false_changed` | 0 | 1,553 |
| 68112 | 3 of 6 | 2 `repair_events`, 1 `late_closings`, 2 `false_changed` | 2 | 3,744 |

`changed_by_lost_way` was 2 on 68104, and 86 on 68105. The misses were not traced. The worst are a link of 800 paths that was never seen, and a change of weight of which 2% was found.

| Seed | Kind | Affected | `detect_s` | `reach_s` | `recall_120` | `precision_120` | `verified_120` | `undo_s` | `duplicates` |
|---|---|---|---|---|---|---|---|---|---|
| 68100 | link_down | 126305 | 2.5 | 11 | 1 | 1 | 0.869 | 17 | 0 |
| 68100 | blackhole | 32766 | 13 | 62.5 | 1 | 1 | 0.029 | 5 | 1 |
| 68100 | router_down | 23327 | 5 | 10.5 | 1 | 1 | 1 | 7 | 0 |
| 68100 | link_down | 65512 | 3 | 4 | 1 | 1 | 0.935 | 4.5 | 0 |
| 68100 | blackhole | 654292 | 10 | 59.5 | 1 | 0.998 | 0.022 | 4.5 | 0 |
| 68100 | router_down | 12954 | 4.5 | 6.5 | 1 | 1 | 0.997 | 8.5 | 0 |
| 68101 | router_down | 1242389 | 2.5 | 23.5 | 0.999 | 1 | 0.27 | 6 | 9 |
| 68101 | link_down | 1200 | 7.5 | 11.5 | 1 | 1 | 1 | 3 | 0 |
| 68101 | link_down | 618496 | 5.5 | - | 1 | 0.9 | 0.147 | 16 | 1 |
| 68101 | link_down | 207378 | 2 | 4 | 1 | 1 | 0.013 | 1.5 | 0 |
| 68101 | link_down | 207369 | 2 | 2.5 | 1 | 1 | 0.014 | 3 | 0 |
| 68101 | link_down | 207371 | 3.5 | 4 | 1 | 1 | 0.011 | 15.5 | 0 |
| 68101 | blackhole | 6412 | 12 | 27.5 | 1 | 1 | 0.69 | 4.5 | 0 |
| 68101 | reweight | 1710 | 17.5 | 25 | 1 | 1 | 0.499 | 4 | 0 |
| 68104 | link_down | 1874 | 21 | 31 | 1 | 1 | 1 | 24.5 | 0 |
| 68104 | link_down | 1874 | 3 | 8.5 | 1 | 1 | 1 | 4 | 0 |
| 68104 | link_down | 1874 | 3 | 8 | 1 | 1 | 1 | 3.5 | 0 |
| 68104 | reweight | 140698 | 4.5 | - | 1 | 0.896 | 0.876 | 4 | 1 |
| 68104 | reweight | 1027677 | 2.5 | - | 0.977 | 0.999 | 0.295 | - | 30 |
| 68104 | depeer | 1848014 | 7.5 | 40 | 0.997 | 1 | 0.322 | - | 8 |
| 68104 | link_down | 40605 | 4.5 | 5 | 1 | 1 | 0.876 | 5 | 0 |
| 68104 | reweight | 182763 | 5 | 6 | 1 | 0.999 | 0.02 | 6.5 | 0 |
| 68105 | depeer | 5484 | 5 | 19.5 | 1 | 1 | 1 | 40.5 | 0 |
| 68105 | link_down | 508 | 11.5 | 15 | 1 | 1 | 1 | 4 | 0 |
| 68105 | reweight | 341853 | 3.5 | - | 1 | 0.977 | 0.039 | 9.5 | 0 |
| 68105 | link_down | 219007 | 5 | 6.5 | 1 | 1 | 0.018 | 3.5 | 0 |
| 68105 | reweight | 343069 | 5.5 | - | 0.02 | 0.979 | 0.004 | - | 0 |
| 68105 | blackhole | 26353 | 12.5 | 36 | 1 | 0.999 | 0.3 | 5.5 | 0 |
| 68108 | link_down | 274456 | 4 | 10 | 0.999 | 1 | 0.042 | 8 | 0 |
| 68108 | link_down | 148560 | 3.5 | 4 | 1 | 1 | 0.045 | 4 | 0 |
| 68108 | prefix_shift | 203485 | 4 | - | 0.984 | 1 | 0.573 | - | 11 |
| 68108 | blackhole | 309419 | 9 | 46.5 | 0.997 | 0.997 | 0.13 | 13.5 | 1 |
| 68108 | link_down | 1596 | 10 | 45 | 1 | 1 | 0.999 | 4.5 | 0 |
| 68108 | link_up | 115829 | 7.5 | 46 | 1 | 1 | 0.054 | 16 | 2 |
| 68109 | prefix_shift | 38727 | 4 | - | 0.997 | 1 | 0.245 | 11.5 | 1 |
| 68109 | prefix_shift | 172521 | 12 | - | 0.962 | 0.967 | 0.065 | 20.5 | 0 |
| 68109 | link_down | 430794 | 2.5 | 9 | 0.998 | 0.999 | 0.589 | 3.5 | 1 |
| 68109 | prefix_shift | 1209 | 18 | 52.5 | 0.997 | 1 | 0.986 | 13.5 | 0 |
| 68109 | link_down | 1429113 | 4.5 | 5.5 | 1 | 1 | 0.574 | 5 | 0 |
| 68109 | reweight | 714981 | 4.5 | - | 0.593 | 0.993 | 0.016 | - | 4 |
| 68112 | prefix_shift | 38682 | 5.5 | 94 | 0.998 | 0.999 | 0.579 | 26.5 | 0 |
| 68112 | link_down | 800 | - | - | 0 | - | 0 | - | 0 |
| 68112 | link_down | 986743 | 2.5 | - | 1 | 0.988 | 0.197 | 4.5 | 1 |
| 68112 | link_down | 26400 | 5 | 5.5 | 1 | 1 | 1 | 4 | 0 |
| 68112 | prefix_shift | 613 | 19 | 24.5 | 0.998 | 1 | 0.988 | 18.5 | 0 |
| 68112 | prefix_shift | 713182 | 3.5 | 140.5 | 0.987 | 0.998 | 0.395 | 14.5 | 3 |

## Figures that left the manual

These are as the manual gave them up to `3eb25180`, where "today" and "this build" mean 0.3.0 or the commit that is named. The runs on servers had [separate machines](../docs/sizing.md#method).

### Events of every kind

These are 342 occurrences in 50 drawn scenarios of six overlapping events, with 30 vantage points at 36 probes a second. The planner was not tuned on their seeds.
Each is `changewatch eval --draw N`, for every fourth seed from 10003 to 10199. The planner of 0.2.0 ran with the same rules of scoring.

| | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|
| Reached within 120 s | 80% | **63.5%** | 59.6% |
| The same, with the affected paths frozen | | 58.2% | 57.6% |
| Reached of `link_down`; `link_up` | 70% | 75%; 80% | 75%; 60% |
| `router_down`; `reweight` | 70% | **64%**; 70% | 55%; 70% |
| `depeer`; `new_peering` | 70% | 82%; **6%** | 70%; 6% |
| `prefix_shift`; `blackhole` | 70% | **41%; 41%** | 42%; 35% |
| Median `reach_s` | 30 | **54** | |
| Mean `verified_120`; its bound | 0.9 of the bound | **0.56**; 0.85 | 0.57 |
| Median `route_sets_120` | 0.97 | **0.89** | |
| Undone within 20 s | 90% | **61%** | |
| `placed`; `misplaced` | 80%; 2% | **64%; 6%** | |
| Reached events that vouch for 99% | 60% | **3%** | 98%, unfounded |
| `false_complete` | 3 | 0 | 55 |
| `false_verified`; `false_events` | 0 | **6; 5** | 79; 3 |

Today's planner reaches as many events, and places fewer surely. Its scorer sees [more kinds of wrong answer](claims-and-evidence.md), which are among the [known issues](../README.md#known-issues).
Chance alone moves the share reached by up to four points. Drawn scenarios of full size have not been scored with this build; [sizing](../docs/sizing.md) has a core link's failure at that size.

### Beside the rivals

One link fails under 3,000 paths: `changewatch eval scenarios/small.yaml --seed 10001 --strategy NAME --plot FILE`.
Changewatch reaches it in 7.5 s, and has verified 95% at 120 s. The [rival](../docs/scoring.md#rival-strategies) `zones` needs 80 s, but has then verified all. `dtrack` finds 11% in two minutes, and `sweep` 2%.

![Changewatch](final-figures/found-changewatch.svg) ![zones](final-figures/found-zones.svg)
![dtrack](final-figures/found-dtrack.svg) ![sweep](final-figures/found-sweep.svg)

### Full size, for four minutes

Three servers, at commit `75b90ebd`. A link under 3 million paths fails and comes back. Each cell has seeds 10171, 10172 and 10173.
In `failover.yaml` one server is killed as the link fails, another is paused, and the third is cut off at the undo.

| | `core-link.yaml` | Target | `failover.yaml` | Target |
|---|---|---|---|---|
| `reach_s` | 6.8, 3.3, 2.7 | | **13.7**, 5.4, **6.4** | 6 |
| `undo_s` | 8.7, 2.9, 3.2 | | **10.3**, 3.9, 4.4 | 5 |
| `longest_pause_s` | 0.6, 0.5, 0.5 | | **1.6**, **3.7**, 1.2 | 1.5 |
| `longest_unplanned_s` | 3.3, 2.4, 2.6 | | **5.6, 8.2, 5.1** | 2 |
| `longest_unavailable_s` | 0.3, 0.4, 0.3 | | 1.0, 1.0, 1.0 | |
| p99 of reads, ms | **84, 73, 68** | 10 | **140, 193, 110** | 30 |
| p99 of acknowledgements, ms | **117, 106, 95** | 25 | 140, 156, 120 | |
| Cores | **4.6, 4.6, 4.5** | 1.2 | 4.3, 4.5, 4.0 | |
| Peak memory, GiB | **7.9, 8.0, 7.8** | 5 | 8.9, 8.4, 8.0 | |
| `false_events`, of 69 to 93 shown | 4, 2, 3 | | **5, 2, 1** | 0 |

No run broke a promise or refused a read. Each checked over 6 million results and 550,000 reads. Importing 100 million routes took 35 to 77 s. The killed server was ready 21 to 33 s after its restart.
The fixes since 0.3.0 [cost about 13% more cores](cost-of-the-fixes.md), and slow the slowest reads.
[Later changes](cost-of-a-probe.md), measured on one machine, save an eighth of the cores when calm, and more than halve the slowest reads when one link fails. With five events at once the slowest 1% still take 150 to 600 ms.

### Full size, for 70 minutes

`steady.yaml` in five parts, at commit `b407afbb`. That is before successors were kept ready, so its failover is slower than those above. A server is killed in minute 64, during an event.

| | Target | Measured |
|---|---|---|
| Cores in minutes 5, 35 and 70 | | 4.9, 5.7, 5.6 |
| Memory then, GiB; at its peak | | 7.3, 10.1, 10.6; 11.0 |
| Minute 70 over minute 35, on the two servers that were not killed: cores; memory | 1.05 | 0.98 and **1.16**; **1.11** and **1.15** |
| p99 of reads; of acknowledgements | | 235 ms; 164 |
| `reach_s` of `core`, `depeer`, `late-small` and `late-core` | | 3.4, 25, 20, 29 |
| `reach_s` of `router` | | never in one part, with 98.7% of its paths found |
| `longest_pause_s`, as the killed server took its shards back | | 9.2 |

No read was refused, and no result was lost or out of order. Ten of 1,620 events were false.
**151 paths counted as `false_verified`.** The one that we followed was truly cut off, but its only proof was silence from probes that were lost or rationed.

Memory was still rising slowly at the end, and no run has been longer.

### More servers

[`four-times.yaml`](scaling/four-times.yaml) on twelve servers with `--replicas 3 --shards 64`, just before commit `82d693e4`. It has 400 million paths, 8,000 reads a second, and an event of 13 million paths.

| | Measured |
|---|---|
| Cores; peak memory | 5.6; 10.1 GiB |
| p99 of reads; of acknowledgements | 1,129 ms; 199 |
| `longest_pause_s` | 2.3 |
| Paths reported 15 s after the failure | 12.3 million |
| `recall_120`, by part | 0.95 to 1.00 |
| `false_events` | 13 |

No promise was broken, and no read refused. This is the largest size that has been served, and its reads are slow.
**A billion paths have not been served.** Twelve such servers have no cores left at 400 million, so that was not run again.

[The journal](busy-failover.md) has every run, and the causes of the misses.
