# Where `eval` spends its time

The aim is five times real time at full size on 8 cores, which is 1.6 s of CPU for each virtual second. **It is not met.** All figures are from a
machine whose 32 cores were overloaded by other work, so they are CPU times, and rough.

| Part | Before | After |
|---|---|---|
| Making the imports of 100 million paths | 320 s | 260 s |
| Storing them | 86 s | 83 s |
| Building the network and choosing 7 events | 10 s of wall time | the same |
| The scorer, in a run of 540 s | about 4% of all | the same |

With the planner of `140910d`, on an eighth of the vantage points and scaled up, a virtual second costs about 3.4 s. The planner takes 1.3, the wire 0.65,
the probers and the store 0.3 each, and the collector and the scorer 0.2 each. That is about 2.3 times real time, after 45 s of loading.

| Tried | Result |
|---|---|
| Huge pages for the heap | kept: the wire, probers and shards took 14% to 20% less. Loading gained nothing |
| Walking the imports of 25 vantage points abreast | kept: the walks took a fifth less. The encoders then share the cache, and lose some of that. Strides of 512 and 4,096 destinations were no better than 64 |
| A node's first three children in an array, before the encoder's map, and its slices reused between packs | kept: 3.4 to 2.8 µs a path, with one vantage point at a time |
| Starting the slowest shards first | kept, not measured |
| Keeping imports on disk between runs | not built: a stale copy would score a network that the simulator no longer makes |

A probe costs the wire 5 µs, nearly all of it waiting for memory: about twenty dependent reads for each AS that is not in the cache. The next gain is
there, by walking a step's probes in lockstep, as the route trees do.

## With the planner of beliefs and causes

At `54dc705`, the whole of `storm` took 480 s on 8 cores after 68 s of loading, or 8.8 s of CPU for each virtual second. The peak was 21 GiB, over a live heap of 10.

| Part | CPU seconds, of about 2,900 |
|---|---|
| The shards' planners | 1,720 |
| The shards' stores | 300 |
| The wire; the probers | 270; 120 |
| The collector, loading included | 155 |
| The scorer's queries | 75 |
| The pool's decisions, during which all else waits | 64 |

So what lies outside the planner would alone keep a run under 3 times real time on that machine. These changes leave every score as it was.

| Tried | Result |
|---|---|
| Reading an occurrence's 2,000 routes only when 42 that were wrong no longer settle the matter, and collecting a small heap less often | kept: a run of 30 vantage points went from 63 s of CPU to 39 |
| A prober goes ahead once its own shard has, and the slowest shard is guessed over a cycle of four steps, not two | kept: with the above, the first 90 s of `storm` took 149 s, from 175, and the small run 11 to 14 s, from 21 |
| Growing the pack encoder's tables by doubling, since it allocated 50 GB in a load | kept. The gain in time was lost in the noise of a shared machine |
| A hash beside each child in the encoder, and writing addresses in place | dropped: no gain. The wait is for the child that is wanted |
| Letting the pool decide while shards step | not built: it could hide half of those 64 s, but in `eval` the pool and the planners pass each other pointers |
