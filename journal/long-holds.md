# Long holds of a shard, and the rest of a server's cost

## The problem

[The 70 minutes](busy-servers.md) had an 81 s pause at a large undo, 11.5 GiB, and 3.7 to 6.7 cores. **That run has not been repeated.**
The figures here are from three smaller instruments.

| | Method | Weakness |
|---|---|---|
| **Replay** | `eval` ran `steady.yaml` at full size for 31 minutes with [a patch](busy-servers/record-log.patch) that keeps each shard's log. [`replay`](busy-servers/replay/main.go) applies one as a follower, and times each entry by its thread's CPU | No queue forms, there are 20 entries a second where a server has 50, and other work on the machine moved times by up to a half. Builds ran side by side unless it says otherwise |
| **Full size** | [`profile`](busy-servers/profile) on [`calm-then-core.yaml`](busy-servers/calm-then-core.yaml): three servers of 8 threads, TLS, and all the load on one machine of 32 cores | 105 s, so nothing ages |
| **Month** | `BenchmarkShardMonth` and `BenchmarkCatalogMonth` in `internal/lab/storebench` | No planner, and made-up events |

## The pause

Fewer vantage points did not show it: with 50 on two shards, the undo's longest entry took 12 ms. It needs the event's full 2 million paths, and those that it only lists.

Each result froze its whole page of 256 paths, and each page looked into every pinned round. After an undo results fall on all pages at once, so the whole round was frozen in a few seconds, in every shard together.
A shard's busiest second took 0.67 s, which is 11 cores for 16 shards. Entries then grow as they queue, and a larger entry freezes more. We take that for the pause, but did not reproduce the queue.

| Replay of the minute of the undo | Before | A result freezes only its own path, and rounds are indexed by path | Also 96 unasked paths an entry, not 256 |
|---|---|---|---|
| All 16 shards, one build after the other: cores | 1.60 | 0.85 | |
| longest entry; entries over 10 ms; over 50 | 147 ms; 1,611; 45 | 42 ms; 68; 0 | |
| Two busy shards: seconds of work in that minute | 8.4 to 9.8 | 4.7 to 4.8 | 4.0 to 4.1 |
| the busiest second | 0.65 to 0.68 s | | 0.16 to 0.18 s |

The work is about the same in all, and is spread over minutes. A move that a result has fixed waits on a shelf for the rest of its page.
The two shards' later figures also have the bits described under CPU. A smaller spike, in minute 11, went the same way: its longest entry fell from 46 ms to 6.
An incident's undo still takes in every path that changed lately, and those are paced with the rest.

- **The index** replaces a sieve of each account, of which every lookup read a thousand. Seven accounts in ten hold one path, so those of up to 256 are listed by path, and the few others are asked one by one.
  It made no difference that we could see in a calm minute with 450 rounds.
- **Indexing the pinned rounds by page** was the first idea. It would have left a result's cost at a page.
- **A bug on the way.** An account whose last move was fixed with nothing to write counted as frozen after a restart, and not before. The replay test found it at 3,000 cases, and not at its usual 100.

## Other holds

| Hold | Before | Now |
|---|---|---|
| Rebuilding a tree: the longest entry of a day in the month | 73 to 107 ms | 18 to 35 ms. The tree is built beside the log from a copy, and put in place by the first entry 500 ms later |
| Closing a round encoded its detours, and a checkpoint copied its proofs | not measured apart | neither is done under the lock |
| Building the model of a large round's detours, to predict an old route | | **still 35 to 70 ms**, a few times in each large event |
| An import's entry | 400 ms | **unchanged**: 290 to 320 ms here |
| Removing a destination rebuilds one tree in each entry | | **unchanged**: as long as a rebuild, 20 to 55 ms |

Making the rebuild itself quicker gained a tenth, 49 ms to 44, by writing each packed record at once, and was not kept.
Building a model beside the log would not help, since the entry that adds detours is often the one that needs them. A model that lags a step would, at some cost in accuracy.

## Memory

| Change | Gain | Measured by |
|---|---|---|
| Detours are compressed, in memory and on disk | 330 MB in minute 24, to 97 MB in minute 30 | heap profiles, all shards |
| With the index, all of a follower's shards in minute 25 | 5,010 MiB to 4,611 | replay |
| A model that nobody has asked for 30 s is freed. Those of 256 detours or more were kept for as long as their round | up to 0.2 GB over all leaders | not measured afterwards |
| An atlas no longer keeps its trees | the 0.7 GiB that we blamed on it | not measured: few trees are rebuilt in 31 minutes |

In minute 24 the 16 planners held about 2 GB, of which a server has a third, in some 10 million objects. They are most of what the collector marks.
With 4.6 GiB of shards, 1.2 of garbage and 0.4 for the disk's cache, **an aged server will still be at or over 7 GiB**.
Less room for garbage would meet the target at once, and we left it: each halving doubles a collector that took 0.6 cores.

| A shard of 3 vantage points, with 40 events a minute | Day 1 | 6 | 12 | 18 | 24 | 30 | 36 |
|---|---|---|---|---|---|---|---|
| Heap, MiB | 60 | 65 | 70 | 76 | 78 | 73 | 73 |
| Rows, MiB | 89 | 524 | 1,043 | 1,579 | 2,110 | 2,649 | 2,652 |
| Start-up, s | 0.26 | 0.57 | 0.64 | 0.56 | 0.85 | 0.79 | 1.07 |
| Longest entry, ms | 33 | 31 | 21 | 24 | 35 | 27 | 31 |

The heap grows while routes drift onto the benchmark's stand-in hops, which doubles the table of addresses. Start-up was timed once a row, while the machine's load rose, so it does not show that this levels off.
The catalog took 3.3 MiB on day 1 and 6.1 on day 35, and 27 to 38 ms to start. Its longest entry took 14 to 62 ms by the wall clock.

## CPU

### The roofline

This is reckoned for one server of three, in a calm minute. A read of memory takes 130 ns, a core can wait for ten at once, and a system call took 15 µs with what it wakes.

| Work each second | Needs | Floor, cores | Measured |
|---|---|---|---|
| Apply 100,000 checks and 3,000 traces | ten cache lines a check; 10 µs a trace | 0.06 | 0.27 |
| 1,150 calls from probers | a read and a write each | 0.04 | 0.35 |
| 670 reads, with 20 pages of an event | four system calls and 30 µs each; 20 µs a prediction | 0.10 | 0.45 |
| 800 entries, 2 MB of log | 150 syncs and 600 system calls, if all shards share them | 0.02 | 0.20 |
| Go's scheduler | | | 0.22 |
| The planner | | | 0.43 |

Bytes and syncs are no limit. The gap is the price of a call in `net/http`, Connect and Go's scheduler with cold caches, about 300 µs, and no function in it takes over 3% but the system calls.

### What was changed

| Change | Before | After | Measured by |
|---|---|---|---|
| A server's shards log on one beat and share a lane; Raft's messages are framed without CBOR | 0.35 cores; 19,200 system calls | 0.20; 15,700 | full size: Raft's packets, log and syncs |
| of which the framing | 6.4 to 7.0% of a profile | under 4.3% | 48 vantage points on 16 shards |
| One bit says whether a path is in question, and is fetched ahead | 68 s | 60 s | replay, with the same rows |
| A page's look-ahead writes no paths that it will throw away, and a small page takes one goroutine | 4.0% of a profile | 2.1% | 48 vantage points. With 100 it had been 23% |
| A busy hop's paths go straight into a bitmap | | | not measured apart |

| Full size, in turn | `d1e3b89` | `03a8db3`, less `521cb75` |
|---|---|---|
| Cores while calm | 2.53, 2.54 | 2.18, 2.27 |
| of which applying entries | 0.38, 0.41 | 0.25, 0.28 |
| Cores over the run | 3.38, 3.44 | 3.04, 3.13 |
| `query_p99_ms`; `ack_p99_ms` | 31, 35; 53, 61 | 21, 19; 42, 38 |
| Streaming the open event's 2.9 million paths with routes | 9.9, 11.1 s | 8.9, 9.3 s |
| Peak memory, GiB | 7.2, 6.8 | 7.1, 6.9 |

Each build ran three times. In one run of each the machine was starved of CPU and the simulator fell behind by seconds, so those are left out.
They had read p99s of 1,229 ms and 302, and their streams took 73 s and 97.

**The stream of 118 s.** One page that was too old to send, or one slow answer from a helper, left the rest of a stream to a single server. It now works less far ahead, and tries the helper again.
That is a likely cause, found by reading. The starved runs show that lack of CPU alone can do as much.

### Not built

| Option | Gain | Why not |
|---|---|---|
| Probers call every 200 ms | 42% of calls | `reach_s` went from 2.5 to 3 and 4, on two seeds of 100 vantage points in `eval`. A third was slow either way |
| They do so unless they have results of triage or reach | 17% of calls | 2.5 to 3 on both, for about 0.06 cores |
| Probers call on their shard's beat, so that it logs 10 entries a second | up to 0.1 cores | planning for 25 probers at once would outlast the wait for orders |
| Packed results in a prober's call | 0.07 cores | old probers need CBOR too |
| One long stream in place of a prober's calls | about 0.15 cores | credentials, limits and metrics are all by the call |

Those gains in cores are estimates from profiles.

**Seen and not fixed.** With six servers on nine overloaded cores, three imports of eight failed, with and without the changes to Raft. Leadership kept moving, and an import gives up on a shard after 4 s without a leader.
