# Routing 100 million paths under overlapping events

## The problem

The scorer needs the exact set of paths that each event changes, and a scenario may have 24 events that overlap,
converge router by router, and hit only some destinations. Routes must come from routing. The build may take 30 s and
12 GiB, and it is paid at every run of `eval`. One walk of a path costs a microsecond or two, so walking all 100 million
twice for each event, let alone for each candidate event, was ruled out on paper.

## What we built

**A world is the converged routing under one set of changes**, derived from the world with one change fewer and sharing
all that it leaves alone. Shortest-path trees and BGP tables are filled on first use. Overlap, convergence (each router
folds in the changes that it knows of) and partial events (each destination folds in those that hit it) are then the
same mechanism, and no path is stored anywhere.

**Only the ASes above a path's two ends matter.** A valley-free path climbs from the vantage point and descends to the
origin. So BGP is run for those ASes only, which keeps CAIDA's 78,643 within reach. The same fact bounds what a change can
affect: each AS that it touches must be above one end or the other. Candidates are sampled from just that pool, which is
how an event of 1,000 paths in 100 million can be sized with a few thousand walks.

**Paths to one origin cross the same borders.** For the exact set we follow each pair of vantage point and origin from
border to border in both worlds, and walk its destinations only if an exit differs or the change lies on a shortest path.

Of 120 events in five full-size networks, all came within 20% of the size asked for with the `provider` placement, and 91%
with `internet`.

## What the profile changed

Timings are from a shared 32-core machine, so CPU seconds are the figure to trust.

| Build | First version | After the two changes below |
|---|---|---|
| CAIDA's graph, 4 events | 193 CPU-s, 34 s | 121 CPU-s, 14 s |
| 24 events, `internet` placement | 114 CPU-s, 17 s | 83 CPU-s, 14 s |
| 24 events, `provider` placement | 84 CPU-s, 9 s | 82 CPU-s, 13 s |

The topology gained parallel links between the two columns, so the events differ too.

- The exact search first gave each core a vantage point. All cores then asked for the same origin's table at the same
  moment, and each worked it out. Now each core takes some origins, and all vantage points for them.
- A quarter of the CAIDA profile sat in a one-line check for ended sessions. We put that down to the cache
  miss on the neighbour record that it read, so announcements now read a compact copy.

Later, a change that ends a session stopped recomputing the origins for which neither side had chosen it. That took CAIDA to
70 CPU-s.

We also made a walk reuse the previous one's exits when the origin is the same. It barely showed in the import benchmark
(1.61 to 1.55 µs a path on a loaded machine), where first use of the trees dominates.

## How we know that it is right

`plain_test.go` routes one destination the slow way: whole AS paths announced until nothing changes, Bellman-Ford, and a
fresh decision at each router. Both must agree on every route, every per-packet alternative and every affected path, with
eleven overlapping events and heavy background change. They did at the first run, and on 80 further seeds, which made us
suspect the test. So we planted four faults (ended sessions ignored, peers taken for customers, a failed router's
neighbours not told, the filter looking at the old world only), and it caught each.

Other tests found two real faults:

- An event that cut two vantage points off was chosen although a later one had to be `near` it, which nothing can be.
  The choice now looks ahead.
- Inside a passing loop, a per-packet balancer is met dozens of times. Listing its first 256 alternatives varied only the
  first rounds, so replies deep in the loop contradicted the truth. Beyond 256 they are now sampled.
