# What it costs to move messages

This is the work of a server that decides nothing: probers' calls, rounds, Raft, the log, HTTP and TLS, and Go's scheduler.
The aim was a third of its time. **It fell by a quarter on a small load, and the aim was missed.** No change here was timed at full size by itself.

## Where it went

Hundredths of a core at a mean server of `eec6226d`, from the profiles of the first 25 s. The twelve had 800 million paths, on separate machines.

| | Three servers | Twelve |
|---|---|---|
| HTTP/2 itself: frames, headers, goroutines and their stacks | 12 | 39 |
| Between that and the query: tokens, limits, interceptors, protobuf | 12 | 18 |
| Probers' calls | 20 | 20 |
| Raft's packets and its core | 18 | 17 |
| Rounds, and decoding and committing entries | 20 | 16 |
| Syncing the log | 4 | 6 |
| Go's scheduler | 12 | 10 |
| Scrapes of `/metrics` | 1 | 8 |
| All of it, with checkpoints and sweeping | 106 | 150 |

Across all rows, and the planner too, reading the uptime took 7 of the twelve's.

A call took 100 to 165 µs, where [the roofline](cost-of-a-probe.md#the-roofline) has 30. Each piece of code is reached with cold caches, so a write to a socket takes 25 to 40 µs and no function stands out.
**So what counts is how often anything is done.** One of the twelve took 2,100 calls, 1,300 reads and 970 entries a second.

## Method

[`run.sh`](moving-messages/run.sh) runs three servers with TLS, and counts their system calls, entries and time over 15 s. [`load.yaml`](moving-messages/load.yaml) has 25 probers for each shard, as at full size, and 1,500 reads a second.
It had four cores of a busy machine. **Like runs differ by a tenth in time,** and a profile's rows by more, since its tick falls in step with the beats. The counts repeat well.

| A server, two runs each by turns, when every result waited for the beat | Before | After, without the uptime |
|---|---|---|
| Cores, with the planner | 0.66, 0.69 | 0.59, 0.58 |
| Of those, moving messages, by the profiles | 0.38 | 0.29 |
| Entries a second | 158, 154 | 61, 59 |
| Writes a second | 2,730, 2,510 | 1,970, 1,990 |
| Reads of sockets a second | 3,110, 2,710 | **3,650, 3,700** |
| p99 of reads; of acknowledgements, ms | 129, 153; 85, 99 | 132, 64; 110, 58 |

The later build also has the first savings in planning and queries. HTTP/1 reads once more for each call, to learn whether its caller has gone.

## Each change

Hundredths of a core in those runs, unless it says otherwise.

| Change | What it aims at | Before | After |
|---|---|---|---|
| [Reads are confirmed beside Raft](#reads-beside-raft), and the next row | Raft's packets and its core | 8.9 | 5.6 |
| [Probers call on a beat](#the-beat) | Rounds, entries and syncs | 5.1 | 2.7 |
| A line packs all of a usual call, sends its head only when that changes, and keeps its buffer | Probers' calls | 3.1 | 1.7 |
| [Short calls go in HTTP/1](#short-calls-in-http1) | HTTP itself, for the API | 7.5 | 5.3 |
| A link no longer sleeps after each write, and a timer flushes on its own goroutine | Go's scheduler | 3.8 | **3.8** |
| [The uptime is read without a system call](#the-uptime) | One reading | 400 ns, as measured earlier | 71 ns |
| Over eight readers are confirmed every 8 ms, and not every 4 | A server's writes a second, in a trial of 10 ms for all | 2,260 | 1,780 |
| A metric is described once. A planner lists the servers without the whole status. A call between servers makes no client or goroutine | 3 or 4 of the twelve's | | not timed |

### Reads beside Raft

A read needs the leader's commit index, and a majority that was still in its term. Raft's ReadIndex spends a `Ready` at each end, protobuf messages and a heartbeat to every member on each request.
An answer to that heartbeat also draws an empty append whenever an entry is under way. A count asks of all 40 groups of a server, at every beat.

`core/confirm.go` does the same with four messages of some 20 bytes, which read Raft's state and never change it. A follower of three voters is answered at once, as before. Otherwise the leader sends one poll for all the questions that wait.
They travel as a group's messages, so the guards on runs and configurations hold for them unchanged, and so do the faults of the simulation that drop one group's traffic.

- The simulation uses them in every workload, and goes over in mid-run in two. It catches a build that takes two servers for a majority of five, and one that nods to an earlier term.
- **Until cluster version 4, a follower's read takes two round trips.** The older shortcut for three voters was deleted.
- A lone poll no longer brings a follower the commit index, or resets its election timer. Ticks and appends do both.

### The beat

A shard made an entry every 20 ms, with five calls in each. One every 100 ms, in [a trial](moving-messages/switches.patch), halved Raft's time, and made acknowledgements four times as slow.
[An earlier trial](cost-of-a-probe.md#each-change-by-itself) of 40 ms had found nothing, which we now take for noise.

So each reply says how much later its call could have left, and a prober moves a quarter of the way. That needs no common clock, and allows for distance. A server's shards take the five beats by turns, which keeps its load even.
A call that is out of step is served as before, and so are probers of 0.5.0. Decisions still have entries of their own, which is why there are 20 a second in an event and not 10.

**It costs time.** A mean acknowledgement took 28 ms for 16, since the planner now serves 25 probers at once and the round waits up to 40 ms for it. A shard of under eight vantage points has no beat.

**A wrong guess: that every result could wait for the beat,** since `eval` has always run so. [`links.yaml`](moving-messages/links.yaml) fails 14 small links under 32 probers, who mostly have nothing urgent.
Two clusters of one build ran side by side, one with the `bench` and probers of `eec6226d`, which know no beat. Events are looked for every half second.

| Mean `detect_s`, one run each | With the beat | Without |
|---|---|---|
| Every result waits for the next beat | 4.7, of 12 links | 4.3, of 12 |
| Only routes do, and a call gets back in step by going early | 4.0, of 14 | 4.4, of 13 |

Neither difference is beyond the noise, but the first had a cause. So the second is what is kept. **It gives back nearly half of the saving in entries:** `load.yaml` then had 101 a second and 2,100 writes, in one run. At full size nearly every beat of an event has a call anyway, so less should be lost there.

### Short calls in HTTP/1

Go's HTTP/2 writes a call's headers and its body apart, in each direction, and passes it through four of the server's goroutines. On separate machines each packet also costs the tunnel, which no figure here has.
HTTP/1 alone [once brought a client down](scaling.md) with handshakes. So a connection is opened only for a caller that keeps making short calls, no call waits for one, and losing one rests them all for a second.

A busy client gives up one read in twelve, because another server answered first. That would have lost every connection, so such a read is awaited for a second more. **The server then does a read that it might have dropped,** for 32 connections at most.
Such a connection has no pings. It is closed after 2 s idle, and a call on it ends by its caller's own limits. Only the Go client and the servers gain.

### The uptime

[`CLOCK_BOOTTIME`](bugs/suspend-shifts-clock.md) takes a system call. It gains on Go's monotonic clock only in a suspension, and the wall clock then gains as much. So the kernel is asked when the wall clock leaps, and every 10 ms.
A first version kept a reading during which its thread had been held up, and so ran a millisecond behind. `TestUptimeFollowsTheKernels` found that.

## Tried, and not kept

**Letting a few routes wait for the calm call** ([patch](moving-messages/routes-wait.patch)). In `bad-day.yaml` at full size, seeds 72101 to 72103, probers made 2,500 calls a second before the events. Real servers had seen 3,000 to 3,900.
But they made 3,990 from the first event to the end, so it does not raise what a cluster can hold. 13 of 15 events were reached, as without it, and their `detect_s` added up to 118 for 110.

**Moving a line's deadline once a second** would have saved 2% of a call, and dropped a stalled client after 29 s.

**Profile-guided optimisation.** The profile was of real servers, mostly of `eec6226d`, and so as stale as a committed one would soon be. An eighth of the full size for 70 s took `eval` 142.3 s of CPU for 143.6, side by side, with the same decisions. Real servers took 0.53 cores for 0.55, in one run each, but that build also had the stricter beat.
Each new profile has every package compiled again, the standard library too. That took about 13 minutes of a core, and 1.5 GB of cache. We guess that the planner waits for memory, which inlining does not help.

## With faults

[`faults.yaml`](moving-messages/faults.yaml) has six servers, so that the catalog polls, and enough probers and readers for the beat and HTTP/1. One run each, at different loads of the machine.

| | Reads: typical; p99, ms | Refused | `longest_pause_s` | `detect_s`, both beside a fault | Broken |
|---|---|---|---|---|---|
| `eec6226d` | 26; 156 | none | 1.4 | 3.1, 3.7 | nothing |
| With this, when every result waited for the beat, and other savings | 13; 91 | none | 1.2 | **4.1, 4.6** | **`reissued_probes` is 1** |
| As it is now | 14; 109 | none | 1.3 | **4.1,** 3.6 | nothing |

In the second run, two traces for one undo were ordered in one term, and the second while the first was in hand. The catalog's leader had just been cut off one way.
The third run does not show that it had gone. [A cause that fits](bugs/request-ordered-again-in-hand.md), and is older than these changes, has since been shown by a test and fixed.

## Threads

We left `GOMAXPROCS` and the planners' half of the cores alone. An earlier trial halved the p99 of reads with fewer cores for planners, or a lower priority, but only by halving their decisions.
On the twelve it was the planners that lacked cores. Four shared cores cannot settle that trade.

## What is left, and what stands in the way

- **The API's own layers** are now the largest part: about 150 µs of a read, in a dozen wrappers, none of which has a tenth. Only a protocol of our own for the Go client would spare them.
- **A packet each way for every call and every beat of readers.** Fewer calls would slow the search, and leases are ruled out.
- **Judging each call on a line** takes a fifth of it. It is what makes a revocation take effect at once.
- **Inserting rows into Pebble's table in memory** takes 2.5 of the twelve's hundredths, all in cache misses.
- **The catalog's leader** still takes five calls a second from every shard, and four packets from every server for each poll.
- **Gossip** is 1.4 hundredths at twelve servers and 160 shards, and planners ask every server for its routers every 4 s. Both grow with the square of the cluster, and were left.
