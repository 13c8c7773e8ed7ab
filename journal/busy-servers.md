# Why a busy server is slow, and the first whole 70 minutes

## The problem

[No run had got through `steady.yaml`](steady-cost.md), and a panic in a planner ended a majority of servers at once. We ran it six times on three separate servers with
five machines of load, and profiled each run. Only the last, of `6f4a175`, went the whole way. [Sizing](earlier-sizing.md#full-size-for-70-minutes) has its figures, and
[`steady-cost/`](steady-cost/) each minute of it and of `f3b9296`. **It missed every target for memory, CPU and latency.**

These machines' speed varied by a quarter between runs, so we compared within a run: one server with its neighbours, or one setting with another every 7 s.
They wait about 130 ns for each read of memory, and their network takes two of the eight cores. So they were 80% busy, and most of a slow call was queueing.

## What was changed

| Change | Before | After | How it was measured |
|---|---|---|---|
| Huge pages for the heap | 0.98 to 1.00 | 0.76 | one server's time in applying entries, over its neighbour's |
| Planners take turns on three eighths of the cores | 43 ms | 29 ms | p99 of `GetRoute`, switching |
| Raft's work is handed out by the goroutine that received the packet | 47 ms | 36 ms | p99 of a read's round trip, switching; it was then done for proposals and writes too |
| Results are packed in the log, and followers list no findings | 0.33 cores | 0.23 | all CBOR, in two runs |
| The planner pauses between roll calls | 5 to 9 ms | 1 to 6 ms | p99 of an entry's wait for its shard, in two runs |
| An old route's details are read from its own day | 30 scans on day 30 | 1 or 2 | counted in a test |

Not measured apart: the overlay frees unused nodes, young courses are not decoded by the sweep, an entry freezes a quarter as many paths,
and a sparse page asks its shards side by side. Packing made checkpoints three times rarer, and a restart took 50 s, so they now come after 8 MiB of log. It then took 36.

| Also tried by switching | p99 of `GetRoute` | of `Sync` |
|---|---|---|
| No change | 43 ms | 96 ms |
| Planners only yield to Go's scheduler | 39 | 71 |
| Planners share two cores; three, as kept | 28; 29 | 68; 62 |
| Small packets are not paced; are paced at 2 ms | 34; 39 | 69; 79 |
| Six threads, not eight | 36 | 71 |
| An entry every 40 ms, not 20, which adds 11 ms to the median | 31 | 75 |

Each figure is the mean of 9 p99s, three from each server. Every variant beat no change, so that row was probably unlucky, and small differences mean nothing.

**A panic.** Giving up the shard would have been simpler than restarting its planner. But a bug that an event brings on would then stop results from being saved, again and again.

## The misses, and their causes

- **The undo of `router`: an 81 s pause, 578 reads refused, and seconds of latency for two minutes.** Freezing a round wrote each page after a look into every earlier round that it had pinned, which was hundreds.
  That undo was not profiled. In the undo of `late-core`, freezing took 1.05 cores under the write locks, and that look 0.6 of them.
  `83c91e1` pins fewer rounds, but a large event still pins many. Results also make their pages freeze first, and nothing bounds that in one entry.
  [It has since been bounded](long-holds.md).
- **`late-core` was never shown as undone,** and `router` took from 8 to 127 s to reach, by part. We did not find why.
- **Smaller spikes, every few minutes.** The undo of any event that is not background sweeps every path that changed in the last 35 minutes. Some such events were false.
- **Memory.** Routes take 3.7 GiB at the start, and garbage and the disk's cache about 2. By minute 58, detours and their models took over 1 GiB, for some 700 open events.
  Trees had grown by 0.7 GiB, about the size of those that a server's planners drew their atlases from. An atlas keeps its trees after they are rebuilt, so that is the likely cause.
- **CPU.** At minute 58 one server spent 1.1 cores on applying entries, 0.8 on the planner, 0.6 on reads, 0.6 on the collector, and 1.3 on HTTP, Raft and the scheduler.
  No planner would fit 2 cores. That needs fewer calls from probers, who made ten a second each, and a check that only the leader compares.
- **Latency** follows from the CPU. On a quiet machine of 32 cores the same commit has a read p99 of 11 to 26 ms.
- **The power loss.** An election takes 0.7 s, and two servers then have no spare core. The third needed 71 s to load its shards and apply the log since their checkpoints.
- **Locks.** One hold in 400 lasted over 50 ms. Besides freezing, rebuilding a tree takes 40 to 100 ms, and an import's entry 400.
- **Streams.** Predicting is half of a stream's time. Of an open event, one took 19 s, and one after `816d83d` took 118 s. We did not find why.
- **More servers.** Each server hears every other's reports and every shard's samples, and passes on more reads. The busiest of twelve took 1.16 cores.
- **`failover.yaml`.** We did not find why seed 9101 was slow. Its machine was short of CPU, and its event has by far the highest `floor_s`, 704.
  The pauses of 4.4 and 4.7 s were not traced either.

## The builds that were measured

| In [sizing](../docs/sizing.md) | Build |
|---|---|
| The 70 minutes, and cores by the number of servers | `6f4a175` |
| The shorter runs under the same load | `fafbc24` and `6234462` |
| `failover.yaml` | `988fb09` |

### Against earlier releases

[`core-75.yaml`](steady-cost/core-75.yaml) under each commit's own `bench`, in turn, three times each. Everything shares one quiet machine of 32 cores, without TLS.
The simulator has changed, so the newest commit's event has 2.94 million paths, and the others' 3.03.

| Median and range | `3bf03bd --strategy zones` | `78dd322` | `6f4a175` |
|---|---|---|---|
| `reach_s` | never | 4.2 (4.1 to 4.7) | 2.2 (2.2 to 2.3) |
| `undo_s` | never | 2.1 (2.1 to 2.2) | 4.7 (2.2 to 4.7) |
| Peak memory, GiB | 7.8 (7.7 to 7.9) | 6.1 (6.1 to 6.3) | 6.4 (6.4 to 6.4) |
| Mean CPU, cores | 3.7 (3.6 to 3.8) | 3.1 (3.0 to 3.1) | 3.1 (2.9 to 3.2) |
| `query_p99_ms` | 22 (21 to 56) | 10 (8 to 15) | 14 (11 to 26) |
| `ack_p99_ms` | 52 (48 to 125) | 30 (30 to 34) | 35 (32 to 52) |
| False events | 4 | 0 to 1 | 2 to 3 |
| Runs whose simulator replied late | 2 | 0 | 2 |

## Not done

- **Addresses are never freed.** Thirty days of rows refer to hops by number. Each costs a shard about 30 bytes.
- **Smaller stamps** would save 0.4 GiB, but only with times that are relative, which would not hold routes of any age.
- A slow server at full size, and full size on 6 and 12 servers were not run.
