# What counts as an event in RIPE Atlas data

## The problem

The cluster proves a change by probing the same flow again. A recording cannot, and Atlas takes another flow each round,
so every load balancer looks like a route change. With silence matching anything, `route.Diff` still finds 3,831 changes
in the France IPv4 series (32,720 traces), 118 in France IPv6 (7,968) and 1,466 in the Middle East (9,163).
Five changes were listed with the data, read from the traces and confirmed by no operator. IPv6 has none.
We wanted all five, the one undo, and at most 10, 0 and 20 events in all.

## The rule

A hop is lost when at least 5 paths that had shown it in 3 traces, and half of all that crossed it, avoid it in their next trace.
The three numbers are those of a rule already known to work with a window of half an hour; we did not tune them.
We added three things, for campaigns unlike these, and so far only synthetic tests show that they are needed:

- **The next trace, not a fixed window.** A campaign that spreads its traces over a day never has 5 losses in half an hour.
  The window remains only to date the event, so that a stray loss in the round before does not make it an hour early.
  The price: if an event strikes the last few paths of a round, it is dated from the next round.
- **Counting over all vantage points too.** In a campaign of many probes and one target, no probe has 5 paths.
- **A hop inside a zone is not lost if it may only be silent**, or if the trace gave up before it.

One more part came from dropping a fifth of the Middle East traces at random. Two early events were then missed: every path
had lost the hop, but under half had shown it three times yet. So a third of steady paths is now enough when nine in ten of
all have left. That finds both again, and changes no count on the whole series.

## What each part is worth

Events found with one part changed. Each row was a one-line edit of `internal/analyze`.

| Variant | France IPv4 | France IPv6 | Middle East |
|---|---|---|---|
| **as built** | **6** | **0** | **10** |
| steady after 1 trace | 23 | 0 | 58 |
| after 2 | 7 | 0 | 22 |
| after 5 | 6 | 0 | 7 |
| 3 paths are enough | 30 | 0 | 22 |
| 8 paths are needed | 4 | 0 | 9 |
| no need for half of the paths | 6 | 0 | 14 |
| each lost hop is its own event | 27 | 0 | 37 |
| an undo is an event too | 7 | 0 | 11 |
| every old hop of a zone is lost, silent or not | 6 | 0 | 10 |

Steadiness, the number of paths and the joining of hops do the work. We expected the care over silence inside zones
to matter on the lossy IPv6 series, and it changes no count: `route.Diff` has already dealt with nearly all silence.
It stays because it keeps a hop out of `left` that was never shown to be gone.

## The loser: the cluster's event book

It would be neat to group offline changes with `event.Book`, as the cluster does. `atlas-events/main.go` tries that, with the book
as it first stood and no AS table. The book expects sightings that a shard has proved, seconds apart, so we also tried giving it
only the changes that our rule had proved, and a clock that shows it a whole round as one instant.
In brackets: events of 5 paths or more.

| Sightings | Clock | France IPv4 | France IPv6 | Middle East |
|---|---|---|---|---|
| every change | real | 3,245 (11) | 116 (0) | 592 (66) |
| every change | a round at once | 2,321 (83) | 84 (0) | 325 (56) |
| proved only | real | 5 (3) | 0 | 15 (10) |
| proved only | a round at once | 4 (3) | 0 | 9 (9) |

Unfiltered, the book is far over the limits. Filtered, it groups about as well, but needs nearly all of `internal/analyze` in front of it.
It also cannot see the undo: it settles an event after 30 minutes, and the listed one is undone after three hours.
So `analyze` shares the zone code with the cluster, and groups by itself: hops lost by the same traces are one event.
That has a known fault. At 08:00 probe 6118 shows three events, and two of them join the same hop and probably have one cause.

## Does it fit only these days?

We had no other days, so the same program makes two checks that do not use the listed changes.

| Check | France IPv4 | France IPv6 | Middle East |
|---|---|---|---|
| Events after shuffling each path's traces in time, mean (most) of 10 seeds | 0.4 (3) | 0 (0) | 1.4 (4) |
| A steady hop of 8 paths or more renamed from a random moment: found, of 40 | 40 | 40 | 40 |
| and dated within 10 minutes of that moment | 38 | 34 | 34 |

So chance alone can give an event or two in a series like these. The planted events are easy ones: every path moves, and stays.
We did not look into the 14 that were dated late; a moment near the end of a round would explain them.

Data: RIPE Atlas, a service of the RIPE NCC.
