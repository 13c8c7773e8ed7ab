# Sizing runs up to release 0.1.0

This was `docs/sizing.md` at `78dd322`. It is kept for its runs and their commits.

What a server needs, and what faults cost. [Benchmarks](../docs/benchmarks.md) has how fast events are found.
*Full size* is 400 vantage points with 250,000 destinations each, 120,000 probes and 2,000 reads a second, on a simulated network.

## What to buy

| For | Allow | Rests on |
|---|---|---|
| Memory | 1 GiB, and 150 bytes for each path that the server holds: 15 GiB at full size | routes take 38 bytes a path. The peak at full size was 9.8 GiB after 32 minutes, and was still rising |
| CPU | 8 cores at full size, so that two servers of three can do the work of all | the busiest took 4 to 4.7 cores [below](#full-size) |
| Disk | 2 GB, 20 bytes a path, and 80 bytes for each change that is kept: 52 GB for 30 days at full size | projected from the simulated day |
| Servers | 3 to survive one loss, 5 to survive two | five are no faster: each holds every shard |
| More than full size | more servers with `--replicas 3`, and 16 shards for every 3 of them. Each then holds 3/N of the paths | [runs on 3, 6 and 12](#more-servers), which missed their targets |
| Distance | one region if reads must be quick | at 80 ms between sites the p99 is about 550 ms for reads, and 250 ms for acknowledgements |

The number of shards is fixed when a cluster is founded, so choose it for the largest size that you expect.

## Method

Each server is a virtual machine with 8 AMD EPYC cores and 32 GiB. Three more such machines run [`bench` in parts](../docs/bench.md#more-load-than-one-machine-can-make),
over TLS, and a figure is the worst of the parts. Their network is a tunnel that takes about a core of each server, which is not counted.
The machines differ in speed, also from one hour to the next, and now and then one seems to stand still for half a second. An fsync takes under a millisecond.
Scenarios that are not shared ones are in [`journal/scaling/`](scaling/), and [the journal](scaling.md) has every run and the cause of each miss.

## Full size

`core-link.yaml` with `--seed 96`, which moves 3.0 million paths. Three runs on 3 servers, of which two had a simulator reply late, and one on 5. [The journal](server-cost.md) has the other runs, and the cause of each miss.

| | Target | 3 servers, `305272d` | 5 servers, `036256c` |
|---|---|---|---|
| Import 100 million routes | 90 s | 14 to 16 s | 16.1 s |
| Peak memory | 8 GiB | 6.4 to 6.6 GiB | 7.6 GiB |
| Mean CPU | 2 cores | **3.5 to 4.0** | **3.5** |
| `query_p99_ms` | 20 | **23 to 28** | **38** |
| `ack_p99_ms` | 50 | 40, **53** and **77** | 40 |
| `shard_load_ratio` | 2 | 1.13 to 1.17 | 1.15 |
| Count 3.0 million paths through a hop: median and slowest of 50 | 50 ms | 8 and 17 ms | |
| Stream them with their routes | | 8.4 s | |
| Stream the event's paths with old and new routes | 10 s | **13.2 s** | |
| Data directory, with the log | | 1.75 GB | 1.84 GB |

The counts and streams are `journal/scaling/main.go`, run from a further machine during the event of `steady.yaml`. They and the data directory are from `ab5349a`.
A stream gives way to other work, so it is slower on busier servers. Meanwhile the p99 was 46 ms for reads and 56 ms for acknowledgements.

**Memory passes its target after some minutes,** as the background's events add up. `steady.yaml`, at `ab5349a`, with the upkeep below in its first 7 minutes:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | 32 |
|---|---|---|---|---|---|---|---|
| Peak memory so far, GiB | 7.1 | 7.9 | **8.3** | **8.9** | **9.0** | **9.4** | **9.8** |
| Cores, since the column before | | 4.3 | 4.4 | 4.6 | 4.6 | 4.6 | 4.7 |

Over the whole run `query_p99_ms` was **45** and `ack_p99_ms` **74**. Lasting events settle after 30 minutes, so it ended too soon to show where memory levels off.
No promise was broken, but each simulator once replied 0.3 to 0.7 s late, so strictly the run does not count.

### Against the baseline

The same scenario cut to 75 s, with the event at 10 s and undone after 45 s. Servers, probers and simulator share one 32-core machine, without TLS.
The [baseline](baseline.md) and `ab5349a` ran in turn, three times each.

| Median and range | `3bf03bd --strategy zones` | `ab5349a` |
|---|---|---|
| `detect_s` | 21 (14 to 37) | 3.6 (3.6 to 3.7) |
| `reach_s` | never; recall under 0.003 | 5.6 (5.1 to 5.6) |
| Peak memory, GiB | 8.1 (8.0 to 8.1) | 6.1 (6.1 to 6.1) |
| Mean CPU, cores | 5.0 (4.9 to 5.0) | **3.3** (3.2 to 3.4) |
| `query_p99_ms` | 69 (62 to 167) | 12 (9 to 13) |
| `ack_p99_ms` | 500 (492 to 915) | 32 (30 to 33) |
| `unaccounted_paths` | 558 (204 to 1,360) | 0 |

In the baseline's first run the simulator once replied late. One run of `ab5349a` had a duplicate and a false event.

## Upkeep under load

At full size on three servers, during the event. No read was refused.

| | Commit | Target | Took | Worst p99 over 10 s: reads, acknowledgements |
|---|---|---|---|---|
| A server is killed | `ab5349a` | | | 840 ms, 220 ms with the election; then 110 ms, 180 ms |
| After 30 s it is ready again | `ab5349a` | 30 s | 12 s | **108 ms, 165 ms** (target 40, 100) |
| An emptied one is | `ab5349a` | 120 s | 13 s | **271 ms, 276 ms** |
| `backup`, 743 MB | `ab5349a` | | 9 s | 37 ms, 72 ms |
| A fourth server holds every shard | `2409c7f` | | 22 s | 350 ms, 350 ms; one shard's probers paused for 4.3 s |
| A server is removed | `2409c7f` | | 3 s | |

`restore` of such a backup took 2 s, and a new cluster of three was ready 28 s after the start, with all 100 million paths (`9edbf99`).
These servers held minutes of history. An emptied server copies all of it, some 40 GB after 30 days, which was not run.

## Faults

None of these runs lost an observation, broke the order, served a stale answer, dropped a path, repeated a probe or exceeded a budget.

| Run | Commit | Checked | `longest_pause_s` | `longest_unavailable_s` | `query_p99_ms` |
|---|---|---|---|---|---|
| `faults.yaml`, seeds 1 to 10, each on one machine | `305272d` | 3.9 million results, 4.6 million reads | 16.6 | 16.3 | 318 to 755 |
| `failover.yaml`, seed 2 | `3b7376b` | 3.6 million, 0.5 million | 2.0 | 1.7 | **140** (target 100) |
| seed 96 | `3b7376b` | 3.5 million, 0.5 million | 1.6 | 1.2 | **140** |
| seed 7 | `3b7376b` | 3.8 million, 0.5 million | 1.7 | 1.2 | **106** |
| Five servers in three sites, 80 ms apart, at full size | `2409c7f` | 3.9 million, 0.9 million | 35 | 29 | 4,810 |

- In `faults.yaml` a majority is paused for 15 s, which sets those times. A restarted server caught up within 3.4 s.
- For `failover.yaml`, at full size, each of the three servers in turn is killed, paused and cut off, at the file's times. The partition cuts off its readers too.
  No read was refused, and the killed server was ready in 17 to 21 s. In five of the nine parts a simulator once replied 0.27 to 0.62 s late, so strictly those do not count.
- The five servers suffered power loss at two, at all, and at one; a minority cut off; a one-way partition; the probers' site cut off;
  and a disk held to 20 operations a second. Reads were refused when all were down and when the readers' site was cut off, and 72 more at the first power loss.
  After a power loss each was ready in 11 to 25 s. One part's simulator fell 0.55 s behind, so strictly that third of the run does not count.

**On starved machines** a fault costs more time. `failovers.yaml` on four cores, a quarter of full size with eight failovers, had gaps of up to
4.5 s in reads and 23 s in acknowledgements, and a restarted server needed up to 82 s (`c094a67`). A leader that is 3 s or 500 entries behind in applying
its log hands the shard to a server that is not. [The journal](scaling.md#starved-machines) has what such runs found.

| Events in `failover.yaml` | `reach_s` (target 15) | `undo_s` (target 15) | `recall_120` |
|---|---|---|---|
| seed 2, where half the paths move by hash | **never** | **not scored** | 0.53 |
| seed 96 | 10.7 | 13.3 | 1.00 |
| seed 7 | **never**; 95% in 25 s | 7.2 | 0.985 |

In `faults.yaml`, with 30 probes a second, nine seeds reached all five flaps, in 4 to 40 s. Seed 2 reached none, with a recall of 0.94 to 0.96.

## Over time

`hour.yaml`: 1.6 million paths with 15 times the usual background change and an event every 100 s, on three servers of 2 cores (`2690e64`).
No promise was broken; 1.1 million zone paths were checked. Each figure is the highest of the three servers.

| Minute | 5 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| Memory, MiB | 599 | 802 | 1,077 | 1,208 | 1,292 |
| Data directory, MiB | 528 | 581 | 598 | 620 | 648 |
| Cores, in the 5 minutes before | 0.54 | 0.91 | 1.31 | 1.31 | 1.47 |

A lasting change is an open event for 30 minutes, so the load grows for that long, and then slowly: it had not quite levelled off.
A restart at the end took 3.9 s. [Full size](#full-size) has run for 32 minutes.

Longer spans run the shards alone on their database, in simulated time, on one server (`036256c`):
`go test ./internal/lab/storebench -run XXX -benchtime 1x -timeout 0 -bench 'Day|Months|FullTraces'`.

| A day at full size: 20 million changes, 300 events | Target | At `510f5d3` |
|---|---|---|
| Disk for each current route | 16 bytes | 13.4 |
| Disk for each change, with five hops timed; with all (at 32 vantage points) | 64 bytes | 62.7; **79.4** |
| Heap before and after | | 3,673 and 4,695 MiB |
| Loading the checkpoint, on 4 cores | | 7.7 s |

| Day, at 8 vantage points | 1 | 15 | 30 | 60 | 90 |
|---|---|---|---|---|---|
| Heap, MiB | 364 | 415 | 418 | 426 | 422 |
| Table files, MiB | 56 | 406 | 803 | 873 | 887 |
| Loading the checkpoint, ms | 134 | 168 | 191 | 172 | 176 |

## More servers

`grow-3.yaml`, `grow-6.yaml` and `grow-12.yaml` grow `core-link.yaml` in step with the servers, at `--replicas 3`. Each server holds 250 million paths and leads
333 vantage points, 2.5 times its share at full size. One run each, with the load made by 8, 15 and 30 machines. A range is from the best part to the worst.

| | Target | 3 servers, `57f5ee4` | 6 servers, `117563d` | 12 servers, `c0f3dbf` |
|---|---|---|---|---|
| Vantage points; paths | | 1,000; 250 million | 2,000; 500 million | 4,000; a billion |
| Reads a second; paths that the event moves | | 5,000; 7.5 million | 10,000; 14.5 million | 20,000; 33 million |
| Import, slowest part | | 32 s | 48 s | 34 s |
| Peak memory; mean CPU | | 14.6 GiB; 6.0 cores | 13.1 GiB; 5.9 cores | 13.8 GiB; 5.9 cores |
| `query_p99_ms` | 40 | **249** | **977** | **6,373** |
| `ack_p99_ms` | 100 | **554** | **1,082** | **1,002** |
| Reads refused | | none | none | up to 2.4% |
| `longest_pause_s` | | 0.8 | 1.2 | 26 |
| `reach_s` | 20 | **66 to 124** | **22 to 57** | **never**: `recall_120` 0.12 to 0.75 |
| `undo_s` | 20 | 4.7 | 5.3 | **not seen** in 35 s |
| Promises broken | 0 | 0 | 0 | 0 |
| Results; zone paths checked | | 9 million; 12 million | 21 million; 6 million | 48 million; 31 million |

In 6 of the 15 parts and 6 of the 30, a simulator once replied 0.25 to 0.63 s late, so strictly those parts do not count.

**A billion paths fit on twelve such servers, but are not served in time.** Six cores is all that these machines have left beside their tunnel, so every
run was short of CPU. Some costs also grow with the cluster: a read of a shard held elsewhere is forwarded, and one about an event or a hop asks every shard.
[The journal](scaling.md#growing-by-servers) has the cause of each miss.

**Projected, not run:** to keep the latencies of full size, give each server no more than its share there, which is 3 servers for every 400 vantage points.
