# The route store and the history

## The problem

100 million routes must fit a server beside everything else (8 GiB at peak), answer "which paths cross this hop" at once,
and take 16 bytes a path on disk. Each change may take 64 bytes. And applying a log entry may never read a row,
because after a restart entries are applied again over rows that already show them.

The figures come from `internal/lab/storebench`: the shards alone on Pebble, with the simulator's routes, on a busy machine.

## In memory: a frozen trie and an overlay

Each vantage point has a trie in preorder, in flat arrays. The paths through a hop are then a few contiguous spans, and counting
3 million of them at 400 vantage points took 1 ms. Such a trie cannot be edited, so changed routes go to a small linked trie
beside it, which is folded in from time to time. On paper a bitmap for each hop of the overlay came to gigabytes
(a bitmap costs some 200 bytes, and most hops near the edge have one path), so we did not build that.

**Wrong guess: the trie's size.** We planned for 185,000 nodes a vantage point and 4.5 GiB. The simulator's routes gave 254,000,
and the first version took 52.9 bytes a path, or 4.9 GiB. A node is 21 bytes and a path 26, of which 12 are its two times.
Keeping IPv4 addresses in a map of their own was the one cheap saving, and left 50.9 bytes. The rest would make the planner's inner loop unpack bits.

**A leak that only the simulated day showed.** The heap went from 5,028 to 9,139 MiB. Each set remembered the tree of its last
checkpoint by pointer, in order to tell whether it had been replaced, and so kept every replaced tree alive until the next one.
A flag does the same job. The day now goes from 4,837 to 5,570 MiB, with overlays folded in at a 32nd of the routes.

## On disk: three parts for each vantage point

Every vantage point's times change all the time, so "write only what is dirty" would write everything. The tree is written when
it is replaced, all times when a quarter of them have changed, and otherwise only the overlay and the changed times.
With every path's times random to the millisecond, a checkpoint came to 12.1 bytes a path.

## History: each row stands alone

Without reading rows, an entry knows only the new trace and the current route. So a row holds both: the trace in full,
and the route before as a splice of it. That one choice settled several problems.

- An imported route needs no row. If it ever changes, the change's row holds it.
- Rows are filed by the day on which they were stored, so retention is one range deletion, and the oldest change that is kept
  still knows what it replaced. Filing by measurement time would have deleted an import of old traces at once.
- A late trace is just another row. Readers sort a path's rows and work out the zones, so imports give one history in any order.

We thought of storing only the difference back from the current route, which is far smaller. A late trace or a filled-in hop
would break the chain, and mending it means reading rows, so we did not build it.

| A day of changes | Bytes a change in Pebble's tables |
|---|---|
| local remaps, up to five hops timed | 63.8 and 64.3, in two runs |
| full traces, every hop timed | **79.3, a miss** |
| the same with Pebble's "balanced" or "good" compression at every level | 78.6; 79.3 |

The miss is the RTTs. They are kept to the microsecond, the benchmark's are random, and no compressor shrinks that.
Rounding them would meet the target, but then an export would not give back what was imported.

Over 90 simulated days at 8 vantage points, live rows were 1,060 MiB on day 30, 1,098 on day 60 and 1,100 on day 90.
The heap stayed between 399 and 444 MiB from day 15 on, and a restart between 0.4 and 0.6 s.

## The past of a hop

Only a path that was traced since a time can have had another route then. That was our whole filter, and after a large event it
is a poor one: asking who crossed a hop before it read 3 million rows, 1.9 s on 8 cores, and every small zone of that time
would pay the same. Each vantage point now keeps 2,048 slots with the last time that a path left a hop. If none left this one,
only the paths that cross it now are read. The slots are not stored, so questions about times before a restart take the slow way.

## Two faults in how balancers were handled

A trace whose only difference lay among hops known to be per-packet alternatives was counted as a confirmation, and left no row.
A run of the real cluster reported one lost observation: the hops were alternatives on other paths, and this path had really moved.
Such a trace is now kept in the history.

Then an independent audit found routes served as current for good, although saved probes contradicted them. One trace during
convergence had marked core hops as varying, the mark never expired, and any probe that expected such a hop was judged unknown,
whoever answered it. Now the answer itself must be a known alternative, or a hop of the route shifted by a branch, and the mark
lasts 15 minutes. That alone took the audit from 201 bad reads of 4,421 to 44 of 4,737: a false mark still excuses a shifted hop,
so the planner must not make one. And the mark is a fact about a hop, where it should be one about a set of hops on one flow.
