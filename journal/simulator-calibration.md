# Making the simulated Internet hard in the right ways

## The problem

A planner tuned on a simulator learns the simulator. The scenario fixes the shares of silent, rate-limited and balancing
routers, but the topology decides what they do to a path. `BenchmarkFigures` measures that, to set beside real traces.

## Load balancing

With the first topology, 49% of paths crossed a per-flow balancer, against the 75% reported for the Internet. A quarter of
the routers balance, so a path needs about five routers with a choice, and it had half as many: two planes side by side
give a choice only where a path enters at an aggregation router.

Raising the share of balancers was not open to us, as scenarios set it. We gave more ASes parallel links, inside sites
as well as between them. That gave 77% to 79%. It also doubled the paths through a per-packet balancer, from 2.5% to 5%,
which is more than real traces show. We kept it, as it errs on the hard side. Path length did not move.

## Two zones in one change: failed

In RemapRoute's data 19% of changes have two zones. We measured 0.0%. Forwarding has no memory, so two routes that meet
again stay together.

We tried the one source of memory that we could defend: inside MPLS networks, balancers hash a label that depends on the
router where the path entered. It raised two zones to 0.1% with one placement and left 0.0% with the other, presumably
because paths that enter an AS at different routers seldom share an interface and then a balancer. We took it out again.

Our guess is that the real figure comes from several changes falling between two measurements, and from routers that
answer from one fixed address. We did not test that. The manual lists the gap: a planner that mishandles a second zone
meets one here only through stale imports, background change and overlapping events.

## Unevenness

The budget is tight because one vantage point can hold most of an event. We compared the median at the busiest one with an
earlier, simpler model of the same size, to see that we had not smoothed it away:

| Placement | Size | Earlier model (its median size) | This one |
|---|---|---|---|
| `provider` | large | 38,000 (1,860,000) | 18,000 (1,000,000) |
| `provider` | medium | 27,000 (83,000) | 20,000 (80,000) |
| `internet` | large | 163,000 (575,000) | 87,000 (1,000,000) |
| `internet` | medium | 37,000 (100,000) | 57,000 (80,000) |

Large events with the `internet` placement are less lopsided here, though still over twice what a vantage point can probe
in two minutes. We did not find out why. The earlier model had only failures, policy changes and new weights, and ours
counts all eight kinds. The spread is wide:
the same request for 3 million paths gave a busiest vantage point of 167,000 with one topology and 23,000 with the
next. A result on one seed says little.
