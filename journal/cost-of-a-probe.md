# What a probe costs a server, besides planning

The target was 25 µs of server time for a probe when calm and 50 in an event, and a p99 of 25 ms for reads.
**The CPU is missed by far: 83 became 72 when calm, and 110 became 105 in an event.** The p99 of reads in an event fell from about 90 ms to 35.
A standing order for the watch was built and measured, and is not used.

## The roofline

At full size a prober sends 300 probes a second in ten calls, and there is one read for every 60 probes. These are counted from the cost of a system call and a cache miss on these machines, not measured as wholes.

| For each probe | µs |
|---|---|
| A thirtieth of a call: one read and one write, with TLS | 1 |
| Its share of the log: some six writes and a sync at each server, 50 times a second | 0.5 |
| Comparing it on three replicas: some six cache misses each, overlapped | 3 |
| A sixtieth of a read: two system calls and one route | 1 |
| All, before any planning | 5.5 |

The planner and the pool took 24 to 44 µs when calm and 50 to 60 in an event, so they alone use up the target.

## Method

[`run.sh`](cost-of-a-probe/run.sh) runs [`core-400.yaml`](cost-of-a-probe/core-400.yaml) on three servers with TLS: 100 million paths, 118,000 probes and 2,000 reads a second, and a link under 2.8 million paths.
Servers and load shared a quiet machine of 32 cores, and kept 23 to 28 of them busy. CPU is the kernel's count, over 20 s before the event and 20 s from 3 s into it. The runs were stopped there, so they have no verdict on the promises.

**The profiles' rows are noisy.** Applying took 0.27 to 0.53 cores in like runs. We guess that the profiler's tick falls in step with the servers' 20 ms beat. The planner's share also varies with what the background brings.

## Before and after

`aa9754b6`, alone and with only these changes, by turns.

| | Before | After |
|---|---|---|
| µs a probe, calm | 95, 83, 83 | 78, 72, 72 |
| of which neither planner nor pool, by the profiles | 49, 57, 56 | 43, 45, 38 |
| µs a probe, in the event | 108, 110, 110 | 110, 102, 105 |
| of which neither | 55, 58, 56 | 47, 48, 51 |
| p99 of reads over 10 s, calm, ms | 69 to 307, 20 to 25, 17 to 19 | 12 to 17, 13 to 14, 12 to 14 |
| the same in the event | 90 and 108, 91 and 97, 85 and 71 | 35 and 45, 23 and 40, 17 and 36 |
| Mean read of a route, calm, ms | 14, 2.3, 2.0 | **3.5, 3.4, 3.2** |
| Resident memory, GiB | 6.4 to 7.0 | 6.5 to 6.9 |

The host withheld some cores from the first run.

[`failover.yaml`](cost-of-a-probe/failover.yaml) kills the busiest server one second into the event. One run each, to the end, and neither broke a promise:

| | `detect_s` | `reach_s` | `routes_120` | `longest_pause_s` | `longest_unplanned_s` | Reads' p99 | Acks' p99 | Cores | `false_changed` |
|---|---|---|---|---|---|---|---|---|---|
| Before | 5.3 | 12.7 | 0.43 | 1.1 | 1.4 | 121 ms | 101 ms | 4.7 | 0 |
| After | 3.6 | 11.7 | **0.17** | 1.1 | **1.7** | 33 ms | 48 ms | 4.2 | **1** |

The planner is the same in both, and does not repeat itself on real servers. We did not look into the routes, or the one wrong path.

## Each change by itself

One run for each row, which adds to the row above unless it says otherwise. [`switches.patch`](cost-of-a-probe/switches.patch) has the switches. Cores are a server's, calm and then in the event.

| Change | What it aims at | Without | With | All, µs |
|---|---|---|---|---|
| None | | | | 85; 89, on a host that withheld cores |
| A prefix is matched without the catalog, a check is confirmed without reading its hops, and reads [wait aside](#reads-that-were-refused-for-nothing) | answering reads | 0.49; 0.56 | 0.19; 0.37 | 73; 100 |
| A prober's calls share one long request, with checks packed | probers' calls | 0.33; 0.30 | 0.19; 0.18 | 71; 108 |
| A crowd's reads are confirmed every 4 ms | Raft | 0.25; 0.22 | 0.16; 0.17 | 69; 108 |
| Raft's packets go in HTTP/1 | Raft and HTTP/2 | 0.41; 0.49 | 0.41; 0.37 | 76; 110 |
| *Not kept:* an entry every 40 ms, not 20 | Raft, Pebble and rounds | 0.24; 0.32 | 0.31; 0.35 | 73; 108 |
| *Not kept,* and without the last: standing orders | applying | 0.44; 0.46 | 0.26; 0.35 | 69; 93 |
| *Not kept:* those, and only triage's results go at once | probers' calls | 0.18; 0.19 | 0.14; 0.14 | 62; 86 |

- **The largest gain was no message at all.** Every history of a path asked which events had moved it, by a filter for one address. That tested 250,000 destinations with the catalog held, and flushed the alerts' filters from their cache.
  It also waited for a quorum six times in turn, and now does twice. In that row the second change is not told apart: it was 0.07 cores in an earlier profile.
- **The beat for reads** adds 1.5 ms to a calm read, and nothing to a lone reader's.
- **HTTP/1 for Raft is within the noise.** With twelve servers, it and the other changes took those two rows from 0.38 to 0.26. We kept it on that, and on the goroutines that it spares.
- **Half the entries gained nothing,** and added 12 ms to each acknowledgement. We had expected a tenth: the shards already share their packets and syncs.

## Standing orders

[The patch](cost-of-a-probe/standing-orders.patch) gives each check of the watch the hop that it expects, and two seconds of them at a time. A prober calls once a second unless something differs,
and every replica takes its word for a confirmation without reading the route. It does not repeat an order by itself, the server cannot call the prober, and it was not run with faults.

**It saved almost no calls: 3,719 a second against 3,770 to 3,920.** The idea took a calm network for one in which only the watch runs. But the background keeps a quarter to a half of all probes on other work,
so nearly every 100 ms has a result that the planner waits for. Holding those back too left 2,400 calls, and saved a tenth of the CPU. Much of that was the planner doing less, and a roll call could then wait a second for its prober. Its `detect_s` was not measured.

What is left is a fifth to two fifths of applying, or 3 to 5 µs a probe. That would cost a new kind of entry, and make a prober's comparison with an old route part of what is stored. So the calls were made cheap, and stay as frequent.

## Reads that were refused for nothing

On a busy machine, a full-size run had a p99 of 4.2 s and refused 8% of its reads. Counts and lists took 0.7 s on average, and a few milliseconds of that on a core.
[The door](overload.md) narrows a lane to one read when cores are short, and that read spent its turn waiting for a quorum. So few got through, and refusing the rest spared little. That is from reading the code: the lane was not watched.

A read now gives up its turn while it waits for other servers, and has one second of queueing in all. An event's plain count goes with the short reads, and confirms the catalog and the shards at once.
The reads that "hang for minutes" are the Go client's, which asks again for three minutes after a refusal. That is documented and tested, and was left.

**Not built.** Leases would spare the quorum, but a machine that [stands still](standing-still.md) could then serve an older route after a newer one. Counts from the pushed totals would lack what was just acknowledged.

## With faults, on starved cores

`faults.yaml` ran on four cores that other work kept full, and unevenly so. No run broke a promise. **Each had one `late_closings`, the old code's too,** of the repair that comes 2 s before all servers are killed.

| | Reads refused | Their p99 | `longest_pause_s` | Rounds reached, of 5 |
|---|---|---|---|---|
| Before | 21% | 7.9 s | 29 | 5 |
| After | 13% | 4.5 s | 32 | **3** |
| After, on a later planner and without the last four changes | 16% | 6.1 s | 33 | **4** |

The old code closed that round 5 s before the link failed again, and the new did not, which cost it the next. So we suspected a slower start, and killed all servers in a short run.
One after the other, the new was ready in 9 to 12 s and the old in 7 to 8, on a machine that had grown quieter. Side by side on the same cores, twice, the new took 8 to 10 s and the old 19 to 28, and it refused 7 to 8% of reads against 20 to 23%.
That clears the start. Why a repair that falls in a stop of all servers is closed late was not looked into.

## What grows with the cluster

[`many.sh`](cost-of-a-probe/many.sh) gives each server 40 shards, 13 small vantage points and 150 reads a second. One run each.

| Cores | 3 servers, 40 shards | 12 servers, 160 shards, before | After |
|---|---|---|---|
| A server | 0.7 | 1.14 to 1.27 | 0.96 to 1.08 |
| The catalog's leader | 0.8 | 2.05 | 1.75 |
| p99 of reads, ms | 8 to 9 | 42 to 56 | 26 to 36 |

**So a server still grows,** by two fifths for four times the cluster, and the catalog's leader doubles.

| What grew | Now |
|---|---|
| The catalog's leader encoded every bulletin for every shard, and every roll call again at each exchange | Each server keeps a mirror, and is sent each once. In `BenchmarkExchanges`, a round of 160 shards fell from 40 MB and 1,100 ms to 1.5 MB and 116 ms. There are five a second |
| A count asked each of nine other leaders | It asks one of each three that hold the same shards: 1,251 calls for 2,783 |
| Each flush visited every group for readers | Only when there are some |
| Judging a roll call took shards times cells squared | 0.19 ms for 0.3 to 0.4, at 160 shards, and not before every shard has had it |

Still growing, by reading the code:

- **Roll calls.** There is room for 410 at a billion paths, and every shard samples each. If that room were full, judging them would take 0.8 cores under the pool's one lock, and sampling over a core of each server. A call should go to some 16 shards, which changes the planner's decisions.
- **Bulletins.** Each shard still reads all the others' samples, and the pool holds each sighting against every event.
- **Counts.** Each still visits every shard.
- **Gossip.** Each report lists every group's members. That was 0.015 cores at twelve servers.

## What is left

A calm server still spends about 0.35 cores on applying, 0.5 on reads with their HTTP/2, and 0.2 each on probers' calls, Raft and Go's scheduler. No function has much of any.
The meter of delay and loss takes 0.04 on average, and was left.

Memory with age was not looked into. Twenty seconds into the event a server had 5.0 GB live: routes 1.9, stamps 1.1, the index of hops 0.5 and the numbering of addresses 0.3.
A prober takes 0.025 cores, 6% less than before. Many in one process were not built.

**A fault that the long request brought.** It leaves an idle connection beside it. When a firewall forgot them all, a prober waited 6 s for each, and up to 24 s in all. It now drops them at the first silence, and waits 6 s.
