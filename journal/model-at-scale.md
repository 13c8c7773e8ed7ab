# The new planner on real servers at full size

## Questions that one machine has left

On one machine of 32 cores, three servers, 400 probers and the simulator want more cores than there are, so the simulator replies late and the run does not count.
The model has run at full size only in `eval`, which waits for it. Real probers and readers do not.

1. Can three servers of 8 cores carry the model through a core link, a wide prefix shift and `failover.yaml`, and how does it compare with the earlier planner on the same machines?
   Each scenario takes three servers and four machines of load.
2. Why does the simulator reply late, even on a machine that runs no server?
3. Do cores and memory level off over the 70 minutes of `steady.yaml`?
4. Do twelve servers serve `grow-12.yaml`, which gives each its share of full size, and if not, what grows with the cluster? That takes sixteen machines of load.
   Only then is `billion.yaml` worth a run.

[Another entry](late-simulator.md) answers the second, and [a third](busy-failover.md) the last two for the planner that ships. **The answer to the first is no, and that decided against the model.**

## Method

[Sizing](../docs/sizing.md#method) has the machines and how the faults are made. Each figure is one run's, and the worst of its four parts. The machines differ by up to a half in speed.
The shift is `draw 3188` cut to its first event and 220 s, with 2,000 reads a second. The others have seed 96. Memory is the peak by the end of the audit, which took up to five minutes more with the model.

## The two planners, in turn on the same machines

| The planner; the model at `e3211c5` | Core link | Prefix shift | Failover |
|---|---|---|---|
| `reach_s` | 3.4; 37 | never, in both | 23; never |
| Least `recall_120` | 1.00; 1.00 | 0.93; 0.83 | 1.00; 0.81 |
| Least `precision_120` | 1.00; 1.00 | 0.85; 0.99 | 1.00; 1.00 |
| Cores | 4.9; 6.0 | 5.0; 6.1 | 4.6; 5.3 |
| GiB | 9.1; 18 | 9.4; 22 | 8.6; 20 |
| p99 of reads, s | 0.22; 0.89 | 1.1; 1.2 | 0.18; 2.2 |
| `longest_pause_s` | 1.3; 17 | 5.5; 14 | 9.3; 38 |
| `unaccounted_paths`, millions | 0; **5.8** | 0; **15** | 0; **68** |
| `false_events` | 5; 2 | 2; 0 | 6; 2 |
| Other wrong answers | none; 2 `wrong_current` | none; 25 `wrong_current` | 1 `false_undone`; 3 `revised_answers` |

Neither lost an observation, broke the order or served a stale answer. A simulator was late in eight of the planner's twelve parts and one of the model's, so strictly those do not count.

## What broke, and what was done on the branch

| Cause | Change |
|---|---|
| A decision took up to 20 s. Its budgets were earned by the clock, so a late one did more, and was later still. Changes then waited over 30 s for their fates | Budgets are earned by the decision |
| No orders were made during a decision | The watch goes on in its pauses, at its least share |
| Orders were dated by when planning began, and dropped if that was a second ago | They are dated when they are made |
| Following news and counting votes held the shard for up to 570 ms, on followers too | Pauses in those loops |
| A planner left the line for deciding whenever it made orders | It keeps its place |
| A server that woke from a pause still counted as warm, and took its shards back cold | The end of a term makes it cold |
| Filing chased the end of a backlog that grew as fast. A round of the standbys took up to 230 s | It files what was there when it began |
| A path that was traced off a lead during a decision was neither stored there nor yet filed. 16 single paths were missing from ledgers, which fits that | Its first route counts too |

| Build | Scenario | `reach_s` | `undo_s` | Pause, s | Unaccounted |
|---|---|---|---|---|---|
| `e3211c5` | core link | 37 | 5.9 | 17 | 5.8 million |
| with the second to fourth changes alone | | not scored | | 3.6 | |
| `2a9197e9`: and budgets on the listing and the search | | 23 | not in 60 s | 3.0 | 16 |
| `39f07d57`: and folded news, on slow machines, with an election that no fault called for | | 34 | 160 | 18 | 326,000 |
| `e3211c5` | failover | never | not in 60 s | 38 | 68 million |
| `39f07d57` | | 34 | 23 | 32 | 46 million |
| `7510c58c`: and the last four changes | | 25 | not scored: it reopened | 5.8 | 47 million |

The changes of one row were not measured apart. In `2a9197e9` the standbys panicked 273 times, on news for a kin that their board had dropped. That was mended by `39f07d57`.

## What was left

- **A cold planner replays the past.** With five to nine starting at once, that took 30 to 75 s after three minutes of facts, and facts are kept for 35. Nothing is decided meanwhile.
  Standbys do not save it: a busy server has no time for them, and an election does not always choose the one that is warm. Part of that was [a bug in handing over](busy-failover.md#changes), which was found only later.
- **Memory.** `steady.yaml` at `39f07d57` had 14 GiB after 5 minutes, 18 after 10 and 19.5 after 16, when we stopped it.
- **The pool** is one thread, and took 0.7 of a core at full size. Ten times that size would not fit.

We would next checkpoint the model in place of its facts, so that a new leader loads it. And we would let the shard itself defer a change that no planner has ruled on in time,
so that the promise does not rest on spare cores.

**The lesson.** `eval` stops the clock for the planner, and applies nothing in its pauses. None of these causes can show there. The first run on real servers took seven minutes, and should have come before most of the code.
