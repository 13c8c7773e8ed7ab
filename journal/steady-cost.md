# What a server spends as it ages

## The problem

At `78dd322` a server went from 6.5 GiB and 3.7 cores to 11.2 GiB and 6.4 in 48 minutes of `steady.yaml`. The planner, the ledgers and the catalog have since
been replaced, and nobody had run the new ones at full size on separate machines. [Sizing](earlier-sizing.md#method) has the setup.
**None of these runs got through the 70 minutes, or met the targets for memory, CPU or latency.** [Later ones](busy-servers.md) have their own page.

## The runs

[`steady-cost/`](steady-cost/) has each minute's figures. Latencies there are those of one of the four parts: the median and the worst of a minute's six p99s.
Profiles were taken from the running servers, 20 s at a time, which adds a little to those minutes.

| Commit | Scenario | How it ended |
|---|---|---|
| `140910d` | `steady.yaml` | Two servers crashed at the first mismatch: a planner that began before the import kept an atlas of an empty table. Fixed in `05a6a88`. |
| `d918355` | the same, with `late-core` 140 s earlier | Two servers crashed in minute 31: a merge had left a path an empty list of detours. Fixed in `c6e6912`. No verdict on the promises. |
| `9bfc314` | `steady-18.yaml` | No crash, but [two promises were broken](#the-verdict). |

Both crashes took a majority within a second, since every shard's planner hears of the same event at once. A panic in a planner then ended its whole server.

| `d918355`, the worst server | Minute 3 | 13 | 21 | 25 | 28, with 1.9 million paths moved |
|---|---|---|---|---|---|
| Open events | 88 | 523 | 833 | 991 | 1,086 |
| GiB; cores | 6.8; 3.5 | 8.2; 3.8 | 9.3; 4.8 | 10.4; 5.3 | 10.4; 5.8 |
| p99 of reads; of acknowledgements, ms | 16; 36 | 22; 52 | 46; 81 | 65; 124 | 1,234; 1,888 |

In minute 5 one server answered nothing for about a second. We did not find out whether that was the machine or the program.

## Where it went

The background opens 40 events a minute, and a lasting one stays open for 30. Whatever looks at every open event, or keeps something for each, grows for that long.

| One server of `d918355` | Minute 1 | 12 | 20 | 27 |
|---|---|---|---|---|
| Cores in all | 3.3 | 4.3 | 4.7 | 5.6 |
| the planner | 1.0 | 1.6 | 1.7 | 2.8 |
| applying entries | 0.5 | 0.6 | 0.8 | 0.5 |
| the collector | 0.05 | 0.4 | 0.7 | 0.8 |
| within the first two, and reads: finding the earlier events that report a path | 0.01 | 0.2 | 0.2 | 1.6 |
| within the planner: asking whether any inquiry expects a path | 0.01 | 0.2 | 0.4 | 0.3 |
| Live heap, MiB | 4,690 | 6,170 | 7,090 | 7,850 |
| the planner | 250 | 780 | 1,160 | 1,560 |
| the index of changed paths | 30 | 240 | 440 | 450 |
| overlays | 40 | 220 | 270 | 300 |

The seconds of minutes 26 to 29 had one cause. A new site predicted the route of each path that the large event had moved, each prediction looked into
a thousand accounts, and the planner held the shard throughout.

## What was changed

| Change | Before | After | Measured by |
|---|---|---|---|
| A sieve of each account's reported paths | 0.67 s | 0.12 s | A |
| The planner lists the parts that have doubts, and does its cheap tests first | 8.2 s | 1.7 s | A |
| A directory of hop numbers in each tree | 12.9 s | 4.9 s | A |
| All the CPU of that run, simulator included | 245 s | 224 s | A |
| Changed paths are indexed by sorted pairs, not a map of lists | 61 MiB | 9 MiB | B |
| A tree's positions are packed | 940 MiB of trees | 872 | B |
| The collector may have the model of under 256 detours | 34 MiB | 4 MiB | B |
| Replies reuse their block, and an entry's findings are allocated once | 91 MB a second in all | 74 | B |
| No collection is started while the runtime has begun one | | | not measured apart |
| The planner lets go of the shard between those predictions | | | not run at full size |

- **A** is `eval --shards 2` on 50 vantage points for 605 s, with the first event of `steady.yaml` at an eighth of its size. `cbfd29a` with and without the changes ran side by side, once. Every score was the same.
- **B** is `one-eighth`, the same load on three real servers, summed over them at 600 s, once each and before the directory, which adds about 1 MiB for every 10 vantage points.
  Its CPU went from 1.57 cores to **1.75**, on a machine whose other load changed meanwhile, so we trust A for that.

**A wrong guess.** The profile charged finding a hop's nodes to the function itself, and we took that for the scan over a busy hop's nodes. Galloping gained nothing: 15.9 s to 15.5.
By line it was the binary search, which waits for memory twice at each of 18 steps.

**Two collections in a row.** A trace showed a mark phase of 1.9 s, and another 0.24 s after it. As marking slows, the runtime starts as early as 70% of the way to its goal, which was just before
our own threshold. Our call then waited for that collection and ran a second. The allocation for each cycle had fallen from 1.6 GB to 1.1.

**Not built.** Less room for garbage would save up to 0.8 GiB, but calls are slow while the collector marks, and it would mark twice as often.
Fewer log entries would save about 0.15 cores by the profile, and add 10 ms to each acknowledgement. Hand-written CBOR would save about as much.

## The gains were outweighed

`9bfc314` has most of those changes, and also an hour's work on the planner's accuracy. It cost more than `d918355` at every age.

| `9bfc314`, the worst server | Minute 1 | 5 | 10 | 13 | 14, as 2 million paths came back |
|---|---|---|---|---|---|
| Open events | 88 | 478 | 831 | 1,001 | 1,043 |
| GiB; cores | 6.7; 4.7 | 8.9; 5.2 | 12.1; 5.4 | 12.9; 6.4 | 14.5; 6.6 |
| p99 of reads; of acknowledgements, ms | 74; 156 | 72; 133 | 103; 151 | 255; 312 | 3,356; 1,832 |

- **Twice the open events.** `26c21d4` has since raised the size at which one is shown.
- **Overheard traces.** Each shard kept the other shards' traces of every event, as detours to predict from. They were nine tenths of the planners' detours, and detours took 1.3 GiB after 6 minutes.
  Overhearing only for events of 3,000 paths or more took the peak of a run of 64 vantage points from 1.38 GB to 1.14, and `routes_120` from 0.757 to 0.729. That is in `82c6c2f`.
- **Predictions at a new site's onset** took 0.7 cores while the core link was down. `d87f081` and `9139036` make fewer.
- **Freezing an undone round** looked into every earlier round for every path, 1.1 cores under the shards' write locks. That made the seconds of minute 14, and probably those from minute 18 on.
  `a5ffa7d` looks once for each page. It has not been measured.

## The power loss

In that run the server that led 7 of the 17 groups lost power 4 to 6 s into `late-core`, and was started again 30 s later. All three were already short of CPU.
The worst p99 over 10 s was 2.1 s for reads and 2.8 s for acknowledgements, and 0.3 to 1.0 s for reads while it caught up. It was ready 42 to 52 s after its start.
The part that we followed had no read refused meanwhile, and 7 in the two undos. The event had 2,947,085 of its 2,947,090 reported paths within 10 s.

## The verdict

Over the four parts of that run, 6.3 million results and 2.5 million reads were checked. Two parts' simulators once replied late, by 261 and 419 ms, so strictly those do not count.

- **`false_verified` 3.** An event served routes as measured during `depeer` on paths that the network had not seen probed since it began. The cause is not known.
- **`revised_answers` 2.** Each was a path that was `changed` in an event which merged, and that no other event took. The cause is not known.
- Every other promise count was 0. `query_p99_ms` was 1,357 and `ack_p99_ms` 455, about 30 reads were refused, and there were up to 77 false events.
- `longest_pause_s` was **58**, from 11 s after `late-core` was undone. It was not profiled, but the undo before it was spent in freezing.
- `reach_s`, by the worst part: `core` 65, `depeer` 37, `router` 8.3, `late-small` 50, and `late-core`, with the power loss, 15.
- `bench` reads memory every 5 s, and saw a peak of 16.3 GiB.

## What is left

- **CPU.** With no planner at all a server would take over 2 cores here: 0.5 to apply entries, 0.4 for reads, 0.35 for probers' calls, and the rest in Raft, system calls and the scheduler.
- **Memory.** Routes take 3.6 GiB and garbage up to 1.5, so 7 GiB leaves under 2 for everything that an event touches.
- **The tail** follows the collector, whose marking grows with the small objects that open events hold: 15 million after 20 minutes.
- The CPU of a server among 12 was not profiled. The machine was too busy to tell it from that among 3.
