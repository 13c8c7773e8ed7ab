# What the fixes since 0.3.0 cost at full size

Most fixes were measured only in simulation, or not at all. So `changewatch bench scenarios/failover.yaml` ran three times at `acafab4` and at `03b8e27`, in turn, on one idle machine of 32 cores.
That machine also carries the simulator and 400 probers, and was nearly full. Each commit used its own scorer.

| | 0.3.0 | With the fixes |
|---|---|---|
| `reach_s` | 2.8, 4.7, 4.6 | 4.2, 5.2, 4.2 |
| `undo_s` | 3.3, 7.3, 3.7 | 6.7, 12.8, 4.3 |
| Cores of the busiest server | 3.9, 3.7, 3.8 | 4.3, 4.4, 4.0 |
| Its peak memory, GiB | 8.4, 8.2, 8.6 | 8.3, 8.6, 8.2 |
| p99 of reads, ms | 92, 54, 52 | 1,133, 137, 112 |
| p99 of acknowledgements, ms | 107, 68, 66 | 206, 94, 91 |
| `false_events` | 3, 2, 3 | 3, 4, 2 |
| `false_changed` | not scored | 6,415, 9,242, 9,682 |
| `reissued_probes` | 0, by order ids alone | 3, 6, 6 |

No run lost, misordered or left out anything, exceeded a budget, or gave a stale answer.

The fixes cost about 13% more CPU, and doubled the slowest reads. Neither was profiled. The new scorer also works harder on the same machine, which may be a part of the latency.
Undoing an event site by site is the likeliest cause of the later `undo_s`.

The fixes did nothing for false events at this size. Whether 0.3.0 had as many `false_changed` is not known.

## A core link, after the second batch of fixes

`changewatch bench scenarios/core-link.yaml` ran in the same way, at `acafab4` and at `89aeef8`. The first pair shared its host with other work.

| | 0.3.0 | With the fixes |
|---|---|---|
| `reach_s` | 2.2, 3.7, 2.1 | 4.7, 3.2, 4.2 |
| `undo_s` | 2.3, 2.2, 2.2 | 2.4, 2.2, 2.2 |
| Cores of the busiest server | 3.8, 3.5, 3.6 | 4.2, 4.1, 4.0 |
| Its peak memory, GiB | 8.1, 7.9, 8.0 | 8.1, 8.0, 7.8 |
| p99 of reads, ms | 72, 23, 29 | 100, 57, 60 |
| p99 of acknowledgements, ms | 98, 42, 47 | 96, 63, 66 |
| `false_events` | 4, 2, 1 | 1, 3, 1 |
| `false_changed` | not scored | 97, 142, 4 |
| `wrong_places` | not scored | 0, 0, 1 |

No run broke one of the five promises or repeated a probe, and none had a false stay or a wrong old route.
The cost in cores is 12%, as it was after the first batch, and it is still not profiled.

## Failovers, after the third batch

`changewatch bench scenarios/failover.yaml` ran in the same way, at `acafab4` and at `b626ec7b`. The first pair shared its host, and 0.3.0's simulator fell behind in it.

| | 0.3.0 | With the fixes |
|---|---|---|
| `reach_s` | 4.8, 4.2, 4.2 | 4.7, 4.2, 4.7 |
| `undo_s` | 13.4, 12.2, 4.7 | 10.2, 3.7, 7.2 |
| Cores of the busiest server | 3.9, 3.8, 4.0 | 4.4, 4.4, 4.5 |
| Its peak memory, GiB | 8.6, 8.5, 8.6 | 8.4, 8.5, 9.4 |
| p99 of reads, ms | 660, 66, 65 | 267, 140, 173 |
| p99 of acknowledgements, ms | 185, 79, 79 | 158, 109, 121 |
| `not_current_but_true` | 4,814, 4,148, 3,669 | 14,085, 14,761, 14,340 |
| `false_events` | 7, 2, 2 | 4, 2, 8 |
| `false_changed` | not scored | 15, 96, 80 |
| `reissued_probes` | 0, by order ids alone | 13, 2, 2 |

`false_changed` is a hundredth of what it was after the first batch. But true routes are not current over three times as often as in 0.3.0, and every run still fails on repeated probes and false events.

### Why more true routes are not current

`eval` played that failure once at each commit, with 40 vantage points, 25,000 destinations and 30,000 paths moved. `not_current_but_true` was 7,078 at `acafab4` and 10,141 at `07a47d18`.
Of those, 2,648 were in question only because no probe had found them back after the undo, as `d290386c` intends. That is most of the rise. Full size was not broken down.

## The fixes to repeated traces

The same scenario ran in the same way, just before and after [those three fixes](bugs/traces-repeated-across-failovers.md). The planner's later fixes have not been run at full size.

| | Before | After |
|---|---|---|
| `reissued_probes` | 1, 1, 16 | 0, 0, 7 |
| Cores of the busiest server | 4.4, 4.5, 4.3 | 4.6, 4.5, 4.0 |
| p99 of reads, ms | 153, 164, 120 | 158, 175, 97 |
| `false_events` | 1, 0, 2 | 3, 2, 3 |

Three runs cannot show that they helped at this size.
