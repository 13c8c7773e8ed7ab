# Shard by vantage point, or by hop

## The problem

A core link carries millions of paths. An index partitioned by hop, the usual layout for an inverted index, puts all of one
hop's entries on one shard, so the biggest events land on the fewest shards. We expected that to be the hot spot, and
partitioned by vantage point instead. This is the check of that choice.

## The two designs

- **By vantage point** (the product, `internal/routeset`): a trie of each vantage point's routes. It is the route store and the index at once.
- **By hop** (`hot-shard/byhop.go`): a hash of the hop picks the shard, which holds a Roaring bitmap of the paths through it.
  We gave it every advantage we could think of: path ids ordered by destination so that bitmaps are dense, run compression,
  and updates only for the hops that a change really loses or gains. It stores no routes, times or history.

`go run ./journal/hot-shard core-link.yaml` builds both over 100 million paths and 16 shards, and plays the event through them.
The link's failure changed 2,744,822 paths. One run, on a busy machine, with the shards timed one after another; the entry
counts are exact and the times are rough.

| | By vantage point | By hop |
|---|---|---|
| Memory | 4,811 MiB, with routes and times | 1,899 MiB, index alone |
| Find the paths of the 3 main hops (4.07M entries): busiest shard over the mean | **2.09** | 5.33 |
| ... time at the slowest shard; at all | 2 ms; 15 ms | 16 ms; 45 ms |
| Find those of all 34,767 hops that any path left (203M entries): busiest over the mean | **1.34** | 2.28 |
| ... time at the slowest shard; at all | 1.1 s; 11.8 s | **0.6 s; 3.1 s** |
| Store the changes: busiest over the mean | **2.06** | 5.76 |
| ... time at the slowest shard; at all | 1.9 s; 10.0 s | 0.5 s; 1.5 s, index alone |
| Shards that one change writes to | 1 | 2.07, besides the one with its route |

Both counted the same paths through the busiest hop, before (1,356,778) and after (160).

## What we learnt

The skew is real: three hops on three shards of 16 is 5.33, and adding shards only makes that ratio worse.

We were wrong to think that it would be slow. A bitmap of 1.4 million entries is read in 16 ms, far below anything that
probing allows. For many small hops the rival is nearly four times cheaper, because it looks a hop up once and we look it up
at 400 vantage points. And our own design is not even: 2.09 on this link, because a few vantage points hold much of it
and the hash knows nothing of that.

## Why we kept it

Not for speed. A change would have to commit in three Raft groups on average, or leave the index behind the routes, and then
"every path that crosses a zone is accounted for" would need a watermark between groups. The lists that the rival finds must
be split by vantage point and shipped before anyone can probe them. It adds 1.9 GiB to a route store that is needed anyway.
And a bitmap has no subtrees, which are what the planner samples.
