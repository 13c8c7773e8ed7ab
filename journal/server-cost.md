# What a server spends at full size

## The problem

At `2690e64` a server took about 4 cores (target 2) and 7 to 9.5 GiB (8). The p99 of reads was 34 to 49 ms (20), and near 1 s while
a server caught up (40). A stream of an event's 3 million paths with routes was expected to take 20 s (10), and a change took 64.5 bytes (64).
[Sizing](sizing-runs.md) has the method and where those stand now. CPU, memory over time, the stream and the catch-up are still misses.

**The machines were a poor instrument.** Within an hour the same work, such as decoding entries, took up to 30% longer. `2690e64` had a read p99 of 36 ms
at first and 92 ms an hour later. So gains below are from profiles where possible, in cores for each server.

## Where it went

| Profile of 30 s during the event, at `2690e64` | Cores |
|---|---|
| The planner | 1.0 |
| Applying entries, mostly waiting for memory | 0.4 |
| Answering reads, half of it predicting routes | 0.4 |
| System calls and Go's scheduler, for 13,000 writes a second | 0.45 |
| HTTP, Raft, Pebble, the collector and the rest | 0.7 |

No part outside the planner is large, and none became free. The tail had plainer causes. We logged every hold of a shard over 8 ms, and read `gctrace` beside that.

## Options

| Change | Effect | Kept |
|---|---|---|
| Pack the tree's fields to the bits they need | 50.9 bytes a path to 38.1 | yes |
| Fetch a batch's routes from memory in step | storing results, 0.28 cores to 0.21 | yes |
| The same for the predictor's other routes, and a shorter queue in its search | 23 µs a path to 18; 2 of 108,509 sampled routes differ, by ties | yes |
| A block cache that the memtables do not use up | reading rows, 0.12 cores to 0.06 | yes |
| A leader of three answers for the read index at once; small packets share writes; probers call in HTTP/1 | together, system calls fell by only a tenth. The read p99 before the event went from 16-18 ms to 12-17 | yes |
| Pauses inside the planner's long loops | its holds over 8 ms, from 3,400 in a run (68 s in all) to 230 (3 s); the p99 of acknowledgements from about 50 ms to 40 | yes |
| A checkpoint borrows the stamps | it holds a shard for about 11 ms where it took 45, and later in a run for 20 | yes |
| A sieve before each open ledger | reading a route had spent 0.09 cores in 3-minute-old ledgers, and that grew with them. Not profiled since | yes |
| Stamps in one block; a third of room for the collector, started early | pages had been 44% of all objects. A cycle every 5 s for 3. Marking takes as long as before. It gives back 0.6 GiB | yes |
| Pass reads of a copy that lags to its leader | p99 while a restarted server catches up, 1,030 ms to 108-153 | yes |
| Catch up on five cores of eight; one checkpoint at a time; a radix sort in loading | not told apart from the noise | yes |
| Transparent huge pages | 2.97 cores to 2.93 | no |
| Blocks of 16 KiB | 62.5 bytes a change either way, at 48 vantage points | no |
| zstd level 3 in all but the top level | 54.3 bytes there, but the pure Go encoder allocated 30 MB a second | no |
| zstd level 3 in all but the top two | 55.5 at full size, for up to 0.07 cores | no |
| Pebble's "balanced" profile, meant as zstd level 1 | 62.7, which we credited to zstd. A look at the table files showed Snappy in all: their format lacks one of the profile's codecs, and Pebble falls back without a word | no |
| Hand-written CBOR for results | not built: about 0.06 cores to gain | no |

## The stream

A prediction costs 18 to 25 µs, so the event takes over a minute of one core. One server gives long answers four, which would be 16 s at best.

| Who writes the pages | Took | p99 of acknowledgements meanwhile, from 35-45 ms |
|---|---|---|
| The three servers in turn | 14.2 to 18.6 s, in five runs | 84 to 153 ms |
| Whichever has room, and only while a quarter of its cores are unwanted | 35 s, on slow machines | 60 ms |
| Whichever has room, and only while one of its cores is idle (**kept**) | 13.2 s | 56 ms |

We blamed the client first, and its collector. It needs 5.5 s, and with its collector nearly off the stream took as long. The limit was the server that
had a third of the pages to write and all of them to send. Ten seconds would take a cheaper predictor, or the cores that acknowledgements need.

## Every run

Seed 96 on three servers, the worst of three parts. No run broke a promise. Rows without a commit are steps on the way, built with the logging of holds or a profiler.

| Build | Seconds | Peak GiB | Cores | Read p99 | Ack p99 | Note |
|---|---|---|---|---|---|---|
| `2690e64` | 150 | 7.15 | 3.5 | 36 | 54 | profiled |
| the same, huge pages | 150 | 7.04 | 3.4 | 28 | 69 | profiled |
| packed tree, cache, fewer packets | 150 | 5.76 | 3.9 | 28 | 90 | profiled |
| the same | 270 | 6.17 | 4.0 | 50 | 84 | a restart and an emptied server |
| short holds, pauses | 150 | 5.80 | 3.8 | 28 | 89 | profiled |
| more room for the collector | 270 | 6.68 | 4.3 | 40 | 67 | zstd level 3 |
| early collections | 270 | 6.93 | 4.1 | 56 | 100 | traced, profiled, one stream |
| the sieve | 270 | 6.68 | 4.2 | 51 | 90 | three streams |
| a patient stream | 150 | 6.46 | 4.2 | 36 | 105 | two streams |
| `2690e64` | 260 | 7.39 | 4.6 | 92 | 106 | two simulators replied late |
| `ab5349a` | 260 | 6.59 | 4.0 | 24 | 52 | straight after the row above |
| `ab5349a` | 1,920 | 9.80 | 4.4 | 45 | 74 | streams, a restart, an emptied server and a backup |
| `305272d` | 260 | 6.52 | 3.9 | 23 | 53 | |
| the same | 260 | 6.62 | 4.0 | 27 | 77 | two simulators replied late |
| the same | 260 | 6.39 | 3.5 | 28 | 40 | two simulators replied late |

In five runs besides those marked, a simulator once replied 0.3 to 0.7 s late: the four from "more room" on, and the longest.
The 6.59 GiB is the kernel's figure. `bench` said 7.87, but it was started a few seconds before the servers of the row above were stopped, and seems to have read theirs.
One more run with faults was cut short, with no verdict. In most rows the worst p99 of acknowledgements is one part's alone, and comes from its first 10 s.
That part has finished its import first, and its probers seem to wait behind the others' imports.

## What is left

- **CPU.** The planner takes 1.2 cores, and all else would still be over 2 on these machines. On a quiet 32-core host the whole is 3.3.
- **Memory.** Routes shrank by 1.2 GiB, and the peak of a short run by 0.8. But open events add about 100 MiB a minute, and pass the target in a quarter of an hour.
  After 18 minutes, with 455 open, a server had 6.5 GiB live. Routes were 3.6, the planner 1.4, detours 0.3 and overlays 0.3.
  Freeing the searches of quiet events is the next step. It would also spare the collector, which by then took 0.45 cores.
- **The tail.** Calls are slow while the collector marks, which takes 0.3 s, and whenever every core is busy: Go then reads the network only every 10 ms.
- **Catching up.** Two servers that do the work of three already have a p99 of 70 to 110 ms, before the third comes back. So this is the CPU miss again.
