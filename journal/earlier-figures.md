# Figures of earlier builds

The manual gave these for the planners of formats 1 and 2. [Benchmarks](../docs/benchmarks.md) has the current ones.

Each figure is from `changewatch eval FILE --seed N`, with one run for each seed and default noise and settings, on 8 cores and 32 GiB at full size.
The first planner, that of 0.1.0, ran the same files on the same simulator, with its cap of 1,000 and a scorer that counted fewer wrong answers.
The named scenarios are in `scenarios/`. The journal has every event's scores.

**All figures but those of discovery and of the first table were taken before the fixes of journal/bugs/,** and before some corrections to false events, undos and doubts.
Those builds are not in the repository's history. The fixes changed how events form and close, and put the watch under `hop_cap`, so today's scores may be better or worse.

## Events of every kind

These are of the last build of the second planner: 342 occurrences in 50 drawn scenarios of six overlapping events, with 30 vantage points at 36 probes a second. The planner was not tuned on their seeds.
The command is `changewatch compare OLD NEW --shape 30 --from 10000`, where OLD is the planner of `1fb2b1e` with a scorer whose truth follows other events. The larger shapes have not been scored this way.

| | Target | Today | `1fb2b1e` |
|---|---|---|---|
| Reached within 120 s | 80% | **60.2%** | 59.6% |
| The same, with the affected paths frozen | | 59.1% | 57.6% |
| Mean `verified_120` | | 0.56 | 0.57 |
| `false_complete` | 3 | 0 | 55 |
| Reached events that vouch for 99% | 60% | **3%** | 98%, unfounded |
| `false_verified`; `false_events` | 0; 0 | 0; **2** | 79; 3 |
| Reached of `link_down`; `link_up` | | 74%; 87% | 75%; 60% |
| `router_down`; `reweight` | | 55%; 67% | 55%; 70% |
| `depeer`; `new_peering` | | 73%; 6% | 70%; 6% |
| `prefix_shift`; `blackhole` | | 44%; 31% | 42%; 35% |

The difference in reach is within chance: its 95% interval is -3.2 to +4.4 points.

The mixes have 24 events each, at full size, in 33 minutes.

This planner has not run one to its end: it takes over an hour, and can need more than 32 GiB. The first planner reached 37 of 48 in `mix-internet`, and 30 of 48 in `mix-provider`.

## Overlapping events

Occurrences reached within 120 s, at each file's own seed. Misses at those seeds were studied, and led to fixes.

| | Target | This planner | The first planner |
|---|---|---|---|
| `cascade` |  | 4 of 4 | 3 of 4 |
| `storm` |  | 4 of 8 | 7 of 8 |
| `second-event` |  | 1 of 3 | 2 of 3 |
| `dual-stack` |  | 4 of 5 | 1 of 5 |
| `flaps` |  | 11 of 13 | 5 of 13 |
| Together | 85% | **24 of 33 (73%)** | 18 of 33 (55%) |
| `recall_120` under 0.9 | 0 | **3** | 11 |

Further seeds, with this planner only, reached 41 of 63 (65%): `cascade` 4 of 8; `storm` 4 of 16; `second-event` 3 of 3; `dual-stack` 9 of 10; `flaps` 21 of 26.

## A core link fails

`core-link` at full size, where one link carries 3 million paths. The seeds are 201, 202, 203, 204, 205, 206, 207, 208, 209, 210; 203 to 206 were used in tuning.
Seeds 207 and 209 stop at 86% and 98% of the paths. Where the link is one of a per-flow balancer's, paths move at random and need a probe each.

| | Target | This planner | The first planner |
|---|---|---|---|
| `reach_s`, seed by seed | 10 at worst | **1.5, 2, 2.5, 3, 2.5, 1.5, never, 2, never, 2** | 3, 5, 3.5, 19, 4, 6, never, 4, never, 3.5 |
| Median | 4 | 2.25 | 4.5 |

## The rest of the answer

Over all 215 occurrences above that both planners ran.

| | Target | This planner | The first planner |
|---|---|---|---|
| `precision_120` of 0.99 | 98% | **85%** | 83% |
| No duplicate | 85% | **60%** | 47% |
| `located` | 95% | 98% | 94% |
| A link named by both ends | 95% | 95% | 53% |
| Completeness within 0.05 | 95% | **86%** | 76% |
| `detect_s` of 15, for 500 paths or more | 95% | **91%** | 74% |
| `undo_s` of 20 | 90% | **64%** | 60% |
| Median `route_sets_120`; `routes_120` | 0.95 | **0.91; 0.86** | 0.76; 0.76 |
| Verified in time, where the floor is 60 s or less | half | **18 of 126** | 4 of 126 |
| `false_events`, of all shown | 0 | **183 of 4,060** | 65 of 3,629 |
| `false_verified` | 0 | **5** | 0 |
| `false_unchanged` | 0 | 0 | 158,010 |
| `false_undone` | 0 | 0 | 2 |
| `wrong_current` | 0 | **2** | 3,516 |
| `revised_answers` | 0 | 0 | 78,373 |
| `unaccounted_paths` | 0 | 0 | 0 |
| `max_probes_per_router`: median run; worst | twice the cap | **3,753; 12,570** | 5,788; 16,346 |
| Runs with over 5% of probes dropped by rate limits | 0 | **1 of 39** | 3 of 39 |

## Noise and real data

| | Target | This planner | The first planner |
|---|---|---|---|
| `quiet`, with bad noise and no event: `false_events` | 0 | **35 of 203** | 69 of 334 |
| Its probes dropped; its busiest router | 5%; twice the cap | **5.6%; 5,330** | 5.9%; 8,239 |
| `real-as-graph`, on CAIDA's AS graph: reached | all | **2 of 4** | 2 of 4 |
| `recorded-france`, from RIPE Atlas: recall; precision; `detect_s` | no worse | **0.630; 1; 10.5** | 0.636; 1; 19 |

The journal has the causes of the misses.

## Other speeds

| What | Target | Measured | How |
|---|---|---|---|
| Discovering routes by full traces | 5 probes a path, 99% right | **28**, or 11 hours for 250,000 paths at 300 probes a second; 100.0% | `go test ./internal/prober -run '^$' -bench Discovery -benchtime 1x` |
| Discovering routes by sketches: 100 vantage points, 12,500 destinations, routers that ration hard | 4 probes a path; 99% known; 99% right | 3.7; **87%**; **82%**, or 96% by sets. The busiest router got 426 a second. One run, with one false event and two wrong current routes | `changewatch eval journal/sketches/cold-start-fifth.yaml` |
| Importing RIPE Atlas JSON | 100 MB a second | 185, in 133 MiB | `changewatch import` |
| The simulator over UDP | 240,000 probes a second | none lost | `go test ./internal/lab/sim -run '^$' -bench TwiceFullRate` |
| Building a full-size network | 30 s | 1 to 35 s, by its events | `changewatch eval` |
| `eval` at full size | 5 times real time | **0.3 to 1.6** on 8 cores | slowest where large events overlap. Allow 32 GiB |

## The catalog over a month

| At 50 events a minute | Day 1 | Day 7 | Day 30 | Day 35 |
|---|---|---|---|---|
| Memory, MiB | 4.6 | 7.2 | 7.3 | 4.7 |
| Start-up, ms | 27 | 31 | 32 | 34 |
| A checkpoint holds the lock, ms | 0.03 | 0.01 | 0.03 | 0.02 |
| The slowest entry holds the lock, ms | 11 | 57 | 51 | 45 |
| Listing every event that is not background, one in 1,000, s | 0.02 | 0.5 | 1.9 | 2.6 |

From `go test ./internal/lab/storebench -run XXX -bench CatalogMonth -benchtime 1x -v`, on Pebble, on a busy AMD EPYC, before the fixes of journal/bugs/.
It has no origins or labels, and each entry is a whole minute's work.
