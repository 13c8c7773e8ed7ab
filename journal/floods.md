# Keeping acknowledgements quick

## A flood of short queries

The first limits were on things at once: calls, streams, uploads, and half the cores for long answers. We assumed that would protect probers.
[floods/main.go](floods/main.go) has 40 probers call one server with `GOMAXPROCS=2` while clients flood it for 6 s. The machine was shared, at a load of about 25 on 32 cores.

| | Ack, median | Ack, p99 | Queries answered a second |
|---|---|---|---|
| no flood | 1.6 ms | 13 ms | |
| 1,000 callers of `GetRoute`, limits on things at once only (3 runs) | 49 to 52 ms | 87 to 95 ms | 30,000 to 33,000 |
| the same, paced to 2,000 a second for each core (1 run) | 1.2 ms | 11 ms | 4,000 |
| 16 exports with details (4 runs) | 7 to 10 ms | 25 to 59 ms | |

It did not. A thousand callers are well under the limit and still fill both cores, and Go's scheduler has no priorities, so a prober's call waits
behind them at each of its hand-offs. Pacing gives up seven eighths of the peak, and leaves 16,000 queries a second on 8 cores against a target of 2,000
for a whole cluster. A paced call waits rather than being refused, because a refused caller comes straight back.

Exports still cost something: their pages are built within the limit on cores, but encoded and collected outside it.

## How often a shard commits

Each prober calls every 150 ms, so 400 of them would make about 2,700 log entries a second. A shard's leader lets calls gather for `roundEvery`.
This is the same program with 400 probers and no flood, against three servers; the calls carry no results, so it shows the plumbing alone. One run each.

| `roundEvery` | Cores for each server | Ack, median | Ack, p99 |
|---|---|---|---|
| 0 | 0.86 | 2 ms | 8 ms |
| 10 ms | 0.78 | 6 ms | 13 ms |
| 20 ms | 0.61 | 13 ms | 22 ms |
| 40 ms | 0.40 | 12 ms | 46 ms |

The targets are 2 cores and 50 ms. 20 ms saves a quarter of a core and leaves half of the time for planning.

## The planner is in the way

A round plans, commits and replies, one round at a time, so an acknowledgement waits for the planner's longest step. In a profile of an early planner
during a 2.7-million-path event, on a machine loaded five times over, planning was 56% of a server's CPU, applying entries 16%, and every query together 6%.
Replying on commit, without waiting for the planner, would take a second path through the lease rules. We did not build it: the planner's steps must be short instead.

## A busy leader looks like a paused one

Probers first gave a call up after a second, to get away from a paused leader. In those overloaded runs, with the slowest acknowledgements at that very second,
some vantage points went 15 s and 58 s without one. A call that is given up loses its reply, and the next brings the same results and more.
Now a prober that has waited 400 ms asks two other servers who leads, and waits on, up to 6 s, while they name the same one or are silent too.
In virtual time it leaves a paused leader at the first poll after the election, and gets the reply of one that takes 3 s. We have not repeated the overloaded run.

The Go client had the mirror image. It sends a read that is 40 ms late to the next server too, which triples the load just when every server is slow.
It now does so for a burst of 100 and then for one read in ten.
