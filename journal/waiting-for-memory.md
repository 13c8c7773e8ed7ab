# The planner's routine work waits for memory

This is about all planning but the search and the sites: the watch, spending, results, triage, reports, the atlas and the pool.
The aim was a third of its cost. **It came to a half when calm, and about three quarters during events.** No step here changes a decision: each passed the gate's quick set against its parent.

## The problem

At full size on three servers (`eec6226d`), this work took 238 of their 1,399 core-seconds during the events, or 22 µs a probe. When calm it took 16 µs, and drawing atlases 23 more.
No function had over 5% of it. By line, nearly all of it was a first read of something: one that depends on the last costs about 290 ns on these machines, and one of several that do not about 65.

| A check of the watch | Reads that each waited for the last |
|---|---|
| Its route, of which it needs one hop and two lengths | 7, and the address of every hop |
| The hop's number, its router by four links of the atlas, and that one's name and number | 8 |
| Whether a balancer has it, and the router's two allowances | 4 maps |
| Its result: the router and name again, the cap, and when the hop was heard | 7, and 5 maps |

**The roofline.** A check and its result must touch about 16 lines. Fetched side by side that is 1 µs, and we guess as much again for the instructions.
Paths' turns, chores and mismatches read whole routes besides. So we put the least that this design can cost at about 3 µs.

## What each step gained

Times are core-seconds in profiles, from one run each on a shared machine. Differences of a tenth mean nothing.

*Slice* is an eighth of the full size on three real servers, over 20 calm seconds and then 38 s of five events. Step 2's build also has a few changes to the store and the sites.

| Slice | Calm: all | the watch's orders | results | Events: all | of that, the pool |
|---|---|---|---|---|---|
| Before | 4.22 | 1.53 | 1.44 | 10.1 | 2.0 |
| **1. Arrays, and reads in step.** The atlas has each hop's router. Allowances are in arrays. A sieve stands before the maps that mostly say no. A call's paths and hops are fetched together, and so are a poll's routes | 2.64 | 0.93 | 0.79 | 9.7 | 2.7 |
| **2. Cards.** A deck is dealt in the tree's order, when a path's lengths are at hand. It now keeps them, so most checks read no route | 2.29 | 0.58 | 0.80 | 8.6 | 2.8 |

At full size, the second run (`91e76338`) has those two steps, and others' changes to the store and to probers' calls. It had separate machines, and the first shared one.

| Full size, three servers | Calm, 10 s | Events, 95 s |
|---|---|---|
| All, without the atlas | 19.0 to 9.4 | 234 to 175 |
| The watch's orders | 5.2 to 1.6 | 42.5 to 16.0 |
| of that, dealing decks, now with one worth for each hop | | 9.6 to 4.5 |
| Results | 7.4 to 2.7 | 63.5 to 47.1 |
| Other orders | 1.7 to 1.7 | 45.3 to 37.7 |
| The pool's news, which is mostly roll calls | 0.7 to 0.9 | 22.9 to 23.6 |

**The atlas** of a full shard takes 1.4 s in `eval`, against 2.35. Its nodes are read in blocks, destinations are kept in their origins' order, and borders are added up for each hop before they go into a map.

**3. Hundreds of open events.** A run of minutes has a few dozen, and a cluster that has run for an hour a thousand. [`aged.yaml`](waiting-for-memory/aged.yaml) has one shard meet twice a whole cluster's background, and its profile is quite another.

| `eval`, 279 s | Before | After | Change |
|---|---|---|---|
| Whether a later event keeps a path away | 11.3 | 0.6 | The count of its claims says whether any other has it |
| Which paths a report cedes | 5.2 | 0.2 | Only to events that report one which is at stake |
| Which event has a claim to a change | 10.7 | 5.6 | What rules one out is asked only if something speaks for it |
| Locating | 14.9 | 9.1 | Votes stay in order, and are not sorted at each reading |
| Whether an event is being undone | 1.9 | 0.3 | Not if no path has been back lately. Every shard's call asks it of every event |
| All | 107 | 75 | |

**4. Smaller ones,** which were not measured apart. A call's orders are allocated once, where they were grown and copied: that was a third of this work's garbage. A job is found by its order's number, where the map took 5.7 s of the 175.

**All together,** but for the jobs' numbers: `eval bad-day.yaml` at full size, seed 72101, gave every score that it did before. This work took 283 s against 414, on other machines, and with others' changes to the store.

## Wrong guesses

- **That routers' numbers are dense.** A site makes one up, with the top bit set, for a router that no route has shown. The first array of them asked for 10 GB, and the gate was killed for its memory. They now have a map.
- **That going through the loose changes once for a roll call, and not for each cell, would end that cost.** It went from 8.3 s to 6.5, in different runs. The first pass is the dear one, since each change is three objects.
- **That reporting must be put before searching when cores are short.** At 800 million paths a link's paths trickled in, while planners decided twice a second. But one server of two shards, which shared one core with two busy loops, reported 99% of a link of 367,000 paths at every vantage point within 3.6 s.
  The large run's link was one of several equal ways, and trickles in `eval` too. So no such rule was built, and a planner still sheds work only once it is [behind](deadline.md).
  Our first try at this had too few cores for the simulator, whose replies came a minute late, and showed nothing.
- **That the atlas is drawn again for nothing.** Each drawing after a load was needed: the leader's last had been of part of the import, and its successor had none. Skipping the half-hourly one where no tree has changed would, by our estimate, never apply at full size, where a shard rebuilds a tree every few minutes.
  Waiting longer for a small change would leave new destinations out of their origins' sites. Neither was built.

## What is left

During events, of the 175 s, before steps 3 and 4:

| | Seconds | What stands in the way |
|---|---|---|
| Booking and settling probes, and choosing their lanes | 35 | A lane gives one task at a time and draws random numbers, so the next paths are not known and cannot be fetched together. That takes lanes that give batches, which changes decisions |
| Ruling on changes, and offering them again | 26 | A stale import is offered to every live event each 1.5 s, until its fate. An index of the events' keys would spare most of that |
| Roll calls | 20 | Each goes through all loose changes, and reads up to 56 routes for each cell, one by one. Both can be mended with no change of decision: a sieve of hops beside each change, and draws in batches of as many as are sure to be taken |
| Chores | 13 | Each listing asks the shard about up to 300 paths, for a few dozen probes |
| The pool | 9 | It locates an event anew each second, whether or not the evidence has changed. It is all on one server. With 128 shards, dividing routers' caps takes that 0.1 to 0.2 cores |

Servers already ask for huge pages. Deciding less often would gain little here: ten decisions a second cost a calm shard about 0.4 µs a probe.

**What it costs.** By their sizes, a full shard's planner keeps about 8 MB more in arrays, and its decks are half as large again.
