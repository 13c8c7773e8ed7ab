# Sizing runs since release 0.1.0

This was `docs/sizing.md` at `75b90ebd`. It is kept for its runs, and [later ones](busy-failover.md#final-runs) have replaced most.

What a server needs, and what faults cost. [Benchmarks](../docs/benchmarks.md) has how fast events are found.
*Full size* is 400 vantage points with 250,000 destinations each, 120,000 probes and 2,000 reads a second, on a simulated network.

**Every figure but those of [the hour](#an-hour-at-a-sixteenth-of-full-size) was taken before the fixes of [journal/bugs/](bugs/):** with release 0.1.0 (commit `78dd322`) where a section says so, and otherwise with builds that are not in the repository's history.
Reads now cost more than was measured: each confirms the catalog too, and one of an open event asks every shard.

## What to buy

| For | Allow |
|---|---|
| Memory | 16 GiB at full size; in the long run below, servers used up to 11.5. Routes take 36 bytes a path, and open events the rest. Readers add [under 1 GiB](../docs/api.md#errors-and-limits) |
| CPU | more than 8 cores at full size: 8 ran short as a large event was undone. A server asks Linux for huge pages, so do not set them to `never` |
| Disk | 2 GB, 20 bytes a path, and 80 bytes for each change that is kept: 52 GB for 30 days at full size, projected from one simulated day |
| Servers | 3 to survive one loss, 5 to survive two. Five are no faster: each holds every shard |
| More than full size | `--replicas 3`, with 3 servers and 16 shards for every 400 vantage points. This is projected from the [runs below](#more-servers) |
| Distance | one region if reads must be quick. At 80 ms between sites the p99 is about 550 ms for reads, and 250 ms for acknowledgements |

A vantage point never leaves its shard, so [add shards](../docs/recovery.md#adding-shards) before you add the vantage points that need them.

## Method

Unless a section says otherwise, figures come from two setups. A figure in bold misses its target.

- **Separate machines:** each server has 8 AMD EPYC cores and 32 GiB, and further machines run [`bench` in parts](../docs/bench.md#more-load-than-one-machine-can-make)
  over TLS. Their network takes one or two cores of each server, which is not counted, and their speed varies from hour to hour.
- **One machine:** three servers, 24 probers and 1,000 reads a second share 32 busy cores, for 70 s with the fault from 10 s on.
  The scenarios and scripts are in [`journal/gray-failures/`](gray-failures/).

In some runs on separate machines a simulator replied late, so strictly they do not count. The journal has every run, since 0.1.0 ([earlier](steady-cost.md), [latest](busy-servers.md)) and [of 0.1.0](sizing-runs.md).

## Full size, for two minutes

Three servers of 8 threads and all the load share one quiet machine of 32 cores, over TLS. `journal/busy-servers/profile` runs `calm-then-core.yaml`, in which a core link fails and comes back.
These are two runs. A third, on a machine that was starved of CPU, does not count.

| | Target | Measured |
|---|---|---|
| CPU of a server: while calm; over the run | 2 cores | **2.2 to 2.3; 3.0 to 3.1** |
| Peak memory, with the import | 7 GiB | 6.9 and **7.1** |
| p99 of reads: over each calm 10 s; over the run | 20 ms | 7 to 9 ms; 19 and **21** |
| p99 of acknowledgements, likewise | 50 ms | 26 to 27 ms; 38 and 42 |
| `longest_pause_s`; `reach_s` | 3; 10 | 0.3; 2.2 |
| Streaming the open event's 2.9 million paths with routes; a page of 100 | 10 s | 8.9 and 9.3 s; 5 ms |

## An hour at a sixteenth of full size

One run of commit `6c220a5`, on one busy machine: [`hour.yaml`](long-holds/hour.yaml) with `bench --shards 2`. It has 6 million paths, 120 reads a second, and an event of up to 3% of the paths every five minutes.
Each figure is the largest server's, as a median of samples a minute apart.

| Minutes | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 65 |
|---|---|---|---|---|---|
| Resident, MiB | 1,028 | 1,110 | 1,135 | 1,195 | 1,176 |
| Live heap, MiB | 447 | 476 | 457 | 490 | 488 |
| Disk, MiB | 553 | 574 | 607 | 651 | 663 |

From minute 30, when events begin to settle, the live heap rose by 3% and resident memory by 6%, to a peak of 1.3 GiB. An hour cannot show that this ends.
No promise was broken, and two events were false. The disk grows with the history until [retention](../docs/operations.md#retention) ends it, which no run has reached. A prober stayed at 64 MiB.
`go test ./internal/plan -run OverAMonth` holds a small shard and its planner level over 35 simulated days, with the quiet hours skipped.

## Ageing

These run the store alone, with no planner, on a busy machine. [The journal](long-holds.md) has the methods.

| | Target | Measured |
|---|---|---|
| The log of `steady.yaml` at full size: all of a server's shards, in minute 25 | | 4.5 GiB |
| Its longest entry: as an event of 2 million paths is undone; at any time | 50 ms | 42 ms; **70** |
| An import's longest entry: alone; beside probing | 50 ms | **320 ms**; **155** |
| A shard of 3 vantage points with 40 events a minute: memory on days 1, 18 and 36 | levels off | 60, 76 and 73 MiB |
| Its start-up on those days; its longest entry | levels off; 50 ms | **0.3, 0.6 and 1.1 s**; 35 ms |
| The catalog on days 1 and 35: memory; start-up | levels off | 3 and 6 MiB; 37 and 29 ms |

```
go test ./internal/lab/storebench -run NONE -bench Month -benchtime 1x -timeout 0    # half an hour
```

## Full size, for 70 minutes

**The runs from here on are older still:** from before the work of an undo was spread over minutes, and the store made smaller.
[The journal](busy-servers.md#the-builds-that-were-measured) compares the builds.

One run of `steady.yaml`: three separate servers, and five machines of load.

| | Target | Measured |
|---|---|---|
| Import 100 million routes | 90 s | 29 s |
| Peak memory: in minute 1; in the whole run | 7 GiB | 6.4 GiB; **11.5** |
| Memory in minute 60, over minute 35 | 1.05 | **1.16**; it stays between 10 and 11.5 GiB from minute 37 |
| CPU of the busiest server, by minute | 2 cores | **3.7 to 6.7**; 4.7 in minute 35, and 4.9 in minute 60 |
| p99 of reads over 10 s, each minute's median, with no event of a million paths | 20 ms | **31 to 156 ms** |
| p99 of acknowledgements, likewise | 50 ms | **55 to 266 ms** |
| The worst of those p99s, as an event of 2 million paths was undone | | **6.9 s; 5.5 s** |
| `longest_pause_s`; reads refused of 8.4 million, all at that undo | 3; none | **81; 578** |
| A server loses power 4 s into an event of 3 million paths: p99 of reads in that minute, median and worst | 100 ms | **172 ms; 977**, and none refused |
| The same while it catches up; it is ready after | 40 ms | **196 ms; 357**; 71 s |
| That event's `reach_s`; its `longest_pause_s` | 10 s; 3 | 3.5 s; not known, since only the run's longest is kept |
| `reach_s` of the others, by the worst part: `core`, `depeer`, `router`, `late-small` | | 2.5, 17, **127**, 9.9 |
| The last event's undo | shown | **not within 220 s**: 320,000 of its paths stayed in an open event |
| Promises broken, in 7.9 million results and 9.2 million reads checked | none | none; no simulator replied late. Up to 21 events were false |

These come from shorter runs on the same machines and under the same load.

| | Target | Measured |
|---|---|---|
| One link between servers is cut for a minute: p99 of reads over 10 s | 100 ms | 24 to 47 ms, and none refused |
| A page of 100 paths of a closed event of 2.9 million, read from disk: median | as an open one's, 14 to 28 ms | 20 ms |
| Streaming all of it with routes: closed; open | 10 s | **18 s; 19 s, and once 118** |

[The journal](busy-servers.md) has the cause of each miss.

## Upkeep

At full size on three separate servers, **with release 0.1.0**.

| Upkeep during the event | Took | Worst p99 over 10 s: reads, acknowledgements |
|---|---|---|
| An emptied server is ready | 13 s | **271 ms, 276 ms** |
| `backup`, 743 MB | 9 s | 37 ms, 72 ms |
| `restore`, until three new servers are ready | 28 s | |
| A fourth server holds every shard | 22 s | 350 ms, 350 ms |

Those servers held minutes of history. An emptied server copies all of it, some 40 GB after 30 days, which was not run. It counts in a shard once it has all of that one, and answers from the others' copies meanwhile.

## Faults

On one machine. No run refused a read or broke a promise.

| One server of three | `query_p99_ms` (target 100) | `longest_pause_s` (target 3) |
|---|---|---|
| loses power: its packets are dropped, with no reset | 37 | 1.1 |
| is paused, on three seeds | 27 to 60 | 1.1 |
| cannot reach one other | 23 | 0.3 |
| is stopped for 250 ms of every 300 | 18 | 0.5 |

`failover.yaml` kills, pauses and cuts off a leader at full size. These are three seeds, on the quiet machine. None refused a read or broke a promise, but each simulator replied late.

| Seed | `reach_s` (target 8) | `undo_s` (8) | `longest_pause_s` (3) | `query_p99_ms` | `recovery_s` |
|---|---|---|---|---|---|
| 9101 | **25.7** | **9.9** | **4.7** | 54 | 20 |
| 9102 | 3.0 | 2.7 | **4.4** | 22 | 13 |
| 9103 | 1.7 | 2.1 | 2.7 | 23 | 13 |

On a machine that was 85% busy, [three later seeds](overload.md#the-scenarios) paused for 3.5 to 11.5 s, with a `query_p99_ms` of 56 to 89.

A fault costs more on servers that are short of CPU. Those seeds also ran a quarter of full size with all three servers on two cores, through an import and a leader's death.
The event was reached in 3 to 29 s, acknowledgements paused for up to 28 s, 6 to 9% of reads were refused, and the restarted server needed up to 64 s.

## Readers

On a lone server of 4 cores, with pages of 10,000 detailed routes ([`journal/readers/`](readers/)). Unloaded, its acknowledgements take 2 to 3 ms, and 7 to 9 at the p99.

| | More memory (target 1 GiB) | Acknowledgements: median, p99 (target: doubled) |
|---|---|---|
| 128 streams that are never read | 0.4 GB | 2.6 ms, 17 ms |
| 100 callers of `ListPaths` | 0.4 GB | 2.4 ms, **28 ms** |

Those that find no room are refused after 1 s.

## More servers

**With release 0.1.0, and not repeated since.** On separate machines, with `--replicas 3` and the load grown in step. Each server holds 250 million paths, 2.5 times its share at full size, and every run was short of CPU.

| | Target | 3 servers | 6 servers | 12 servers |
|---|---|---|---|---|
| Paths; reads a second | | 250 million; 5,000 | 500 million; 10,000 | a billion; 20,000 |
| Peak memory; mean CPU | | 14.6 GiB; 6.0 cores | 13.1 GiB; 5.9 | 13.8 GiB; 5.9 |
| `query_p99_ms` | 40 | **249** | **977** | **6,373** |
| `reach_s` | 10 | **66 to 124** | **22 to 57** | **never** |

A billion paths fit on twelve such servers, but were not served in time.

What grows with the cluster shows at a small size too. `journal/scaling/count-calls` gives each server 4 vantage points and 100 reads a second, all on one machine.
These are medians of three runs; one with 6 servers gave no figures.

| A server's mean, each second | 3 servers | 6 servers | 12 servers |
|---|---|---|---|
| Calls to other servers | 20 | 63 | 73 |
| Raft traffic received, kB | 98 | 171 | 290 |
| Cores (target: within a fifth) | 0.47 | 0.64 | **0.68** |

A search by hop, a read of an open event, and `status` ask every shard, in one call to each server. The servers' reports to each other grow too.
