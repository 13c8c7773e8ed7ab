# What a read costs

The aim was a third of the reads' share of a server, a p99 of 50 ms, and no refusals on twelve servers. **The cost that grew with the cluster is cut, and the cause of the refusals is removed. The cost of listing a path is not cut to a third.**
Nothing here was run at full size or on separate machines after the changes. Other work shared the machine, so the times are of CPU, and its microseconds are long.

## Where it went

Profiles of `eec6226d`, in seconds of all servers.

| | `bad-day.yaml`, 40 to 135 s | Twelve servers, 128 shards: calm | In the event |
|---|---|---|---|
| All | 1,399 | 1,551 | 3,430 |
| Pages of paths | 84 | 75 | 64 |
| Of which choosing the paths | 21 | 51 | |
| Routes of one path | 43 | 12 | 87 |
| In those two: building models; predicting | 38; 31 | | 34; 14, for routes alone |
| Rankings, for alerts | 13 | | |
| Confirming, in the readers' goroutines | 10 | 22 | 34 |
| Decoding and encoding questions to shards | 0 | 32 | 23, decoding alone |
| Followers | 1 | 9 | 63 |

**But the p99 of 3 to 26 s on twelve servers was the door's doing.** Reads took a seventh of their time, and a tenth of the cores were idle. Each server was offered about 65 pages a second, and refused 450, since the client sent them again.
The door saw a wait for a core of 10 to 40 ms, which was the planners', and narrowed the lane to one read. Each must be woken before the next may go, and a page needed three or four turns. So the lane passed some dozens a second, however cheap they were.
Counts were charged 17 of the 2,000 plain reads a second that are never held back, which pushed a tenth of the routes into their lane too. And reads that were let past still filled the lanes' places.

## The roofline

| Read, at 160 shards | It must | It did |
|---|---|---|
| An event's count | Read 160 sums, in one call to each of three servers, behind one quorum | 160 goroutines, contexts and timers, 4,000 accounts, and two quorums in turn |
| A first page | Write 100 paths, and look a hop up at each vantage point before the last of them | Three or four quorums in turn. Each of 4,000 vantage points took a turn and six bitmaps, each shard decoded the whole event, and each with few paths wrote them out in vain |
| A ranking | Count each path once, and send each server's origins once | Named, sent and merged the origins of each shard |
| A new follower | Get 250,000 addresses | Got 40 million |

## What was changed

| Change | What it gave by itself |
|---|---|
| A confirmation is begun and waited for apart, so one goroutine confirms and asks all of a server's shards. A question is encoded, sent and decoded once. Vantage points with no paths are skipped in one hold. A server stops once its shards fill the page | With the next three, on [twelve local servers](cost-of-reads/wide.sh): answering other servers fell from 4.8 s to 1.9, and decoding from 2.8 to 0.5. The p99 of each 10 s went from 0.7 to 1.1 s to 0.3 to 0.5, on four full cores. One run each, with only 24 vantage points |
| Shards are asked about the event as the local catalog has it, while that is confirmed. If its round, status or leads then differ, they are asked again | One quorum in place of two |
| A server remembers how many shards a first page took, and asks those at once. It is only a hint | One round in place of three |
| A shard that is asked alone is asked at any holder | Shard 0's leader had three quarters of all first pages, and should have a third. Not timed |
| Named paths are asked of their own shards, and do not copy the account. A history skips the open events that have no path at its vantage point. A count reads no account unless paths are pending | Not timed. The last was 12 of the 20 s of counting |
| The door has an allowance for short lists and counts, and twice the old one for routes. What is within them takes no place in a lane | `TestTheReadsOfALargeClusterAreNotHeldBackByOtherWork` |
| A ranking is added up once for each server | `BenchmarkRanking`: 2.66 s and 415 MB to 0.35 to 0.41 s and 100 MB |
| A numbering is sent once, and other shards compare its SHA-256 with their own | `BenchmarkNewFollower`, 48 shards: 67 updates and 185 MB to 5 and 7 MB. The CPU only halves, to 5 s with the follower's own |
| A model keeps its last four excerpts, and is built in memory of the right size | Applying two shards' log: `Without` 1.24 s to 0.40, and garbage after the import 5.1 GB to 3.3. The rows were the same |
| A model goes on from what the last had read, which takes up to 1 MiB for each growing book | `BenchmarkLearning`: 544 ms to 299. In applying that log, where models are seldom built in a row, 1.33 s to 1.10, with the same rows |
| A model of over 256 detours is built for a reader with the shard free | No CPU. Such builds held each replica for a hundredth of the time, for tens of milliseconds each. Not timed |
| A model keeps the predictions that are asked for twice | [Less than we hoped](#kept-predictions) |

**The door's prices** are in reads of one path: a count is 1 and a sixteenth of the shards, a page a twelfth of its paths more, and a list of events or an update of a follower one for each shard. They are estimates from the profiles above.
The allowances are what a server that is short of cores may now lose to reads before it holds any back: under a fifth of its cores, where it was a twentieth.

We judged one other way by reading. If each server wrote a whole page from its own shards and the first cut it, a page would take one round with no hint. But a cut page's token names a path, which costs the next page a round, and up to four pages are written for one.

**Checks on real servers,** one run each. [`faults.yaml`](growing-with-the-cluster/faults.yaml) on 32 shards broke no promise and refused none of 56,000 reads. Three servers of 0.5.0 beside three of these, with 24 shards in three copies, gave the same pages, tokens, counts and rankings at every server.

## Kept predictions

We took the same first pages and popular paths for most of the predicting. **That was wrong.** On an eighth of `bad-day.yaml` most of it is `bench`'s own scoring, which reads 2,000 named paths of each event again and again, and the alerts' samples.
Each run had other events, so the table gives predicting as a multiple of the time for finding the same paths' moves and writing their routes.

| Real servers, one run each | Predicting | With the keeping |
|---|---|---|
| None kept: `eec6226d` at full size | 2.3 | 2.3 |
| An eighth of it, on 16 shards | 1.3 | 1.8 |
| On 2 shards, whose samples are larger than what is kept | 1.0 | 1.5 |

So under half are found, and a quarter of the time is saved. A model lasts only some seconds while its book grows, and takes its answers with it.
Our first memo held 1,024, was emptied when full, and learnt anew with each model which questions come twice. On two shards the pages then cost no less than before. It now holds 4,096, takes no more once full, and hands on what it has met.
**In those runs on 2 shards, all reads together took as long as before,** 11 s, with a tenth more pages asked for. They have none of the costs of many shards.

## Fewer models: not kept

A book's model is built anew at each sixteenth to eighth of its growth, on every replica that is asked. Predictions are stored, so coarser steps would need a new cluster version and a mark in each book.
[The patch](cost-of-reads/fewer-models.patch) has the planner hold its detours back instead, for 5 ms for each that the book has. `eval bad-day.yaml` at full size:

| Seed | Building, s: before; after | Events reached | `route_sets_120` of the link, the de-peering and the peering |
|---|---|---|---|
| 72101 | 18.3; 11.3 | 3; 3, and a false event | 0.85, 0.54, 0.61; 0.79, 0.49, 0.66 |
| 72102 | 23.8; 20.5 | 5; 5 | 0.99, 0.46, 0.73; 1.00, 0.69, 0.77 |
| 72103 | 5.4; 4.8 | 5; 5 | 0.67, 0.34, 0.29; 0.70, 0.25, 0.26 |

We had reckoned on a third of the builds, and three quarters were left. That is under 1% of a server, for a change of decisions that three runs cannot clear.

## What is left

- **A listed path costs about 35 µs,** in parts of which none is a third: finding its move, predicting, and making the message. A third of that needs pages written straight into bytes, which the interceptors that add names would have to read.
- Building models was still half of the reads' time on 16 shards, before they went on from the last. The rest of a build joins up routers from all the traces, and a prediction must not depend on the steps by which a book grew.
- A count still visits every shard. The totals that shards push are up to 2 s old, so they cannot stand in for it.
- A follower's update has a question and a token for each shard, and a shard whose numbering is like no other's sends all of it.
- Each confirmation reads the clock that runs on in a suspension twice, and that is a system call.
