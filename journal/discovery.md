# Discovering routes from nothing

*Partly replaced by [measuring every hop](bugs/k025-discovery-carries-hops.md).*

## The problem

With no import, a vantage point must trace 250,000 destinations. Plain traces cost 19.2 probes a path on the simulated
network, which is 4.5 hours of its whole budget. We wanted 5 probes a path with 99% of routes right.

All figures are from `go test ./internal/prober -run '^$' -bench Discovery -benchtime 1x`: 200,000 routers, 250,000
destinations in random order, default noise, the mean of 4 vantage points. A route is right if its length is, and only
hops that never answer are missing.

## What we tried

| Method | Probes a path | Right |
|---|---|---|
| Plain trace | 19.2 | 100.0% |
| Walk back to the route of the nearest destination, and carry the rest | 7.1 | 48.4% |
| Atlas, carrying twice as many paths after each confirmation | 7.2 | 99.35% |
| Atlas, carrying one more path after each confirmation | 7.35 | 99.44% |
| **The same, with the first 1,000 paths measured in full** | **7.4** | **99.46%** |
| The same, without a neighbour's length as a first guess | 8.7 | 99.62% |

**A neighbour's route** came first, because it needs no state in the prober: the order holds the route, and the remap
code already walks back to known ground. Half of the routes came out wrong. We had expected load balancers to spoil some,
but a path here crosses 2 to 2.8 hops that are reached in more than one way, and each is a coin toss. It also stops only
on that one route, although some other path has usually seen the hop. The code is `discovery/neighbour.patch`, against
commit 6b3a49d.

**The atlas** maps each hop, at its distance, to the hop before it. Walking back, the prober carries that predecessor
if it is trusted and probes if not. A hop that has had two predecessors is always probed. Doubletree as published trusts
a hop at first sight, but then a fork can never be seen: only a measurement shows the second branch.

How many measurements a predecessor needs before it is trusted (2 vantage points; doubling, and a gap limit of 3):

| Measurements | 1 | 2 | **3** | 4 | 5 |
|---|---|---|---|---|---|
| Probes a path | 7.0 | 7.3 | **7.4** | 7.5 | 7.6 |
| Right | 96.1% | 98.3% | **99.1%** | 99.3% | 99.5% |

Doubling looked fine on average, and a unit test showed its tail: the first eight samples of a diamond happened to take
one branch, and 19 of 300 routes were wrong before the other was seen. Over 40 such diamonds doubling gave 70 wrong
routes and linear growth 12, for 0.2 more probes a path. A gap limit of 2 saved 0.2 probes and lost a whole point of
accuracy, so discovery keeps the operator's limit, except after a router that has only ever led to destinations.

Then the network lab failed two runs in three. With 144 destinations, one discovered route had the wrong branch carried
into it; the watch found that as a change, and the link failure seven seconds later was dated from it. Thrift is worth
nothing on a short list, so the first 1,000 paths now carry nothing.

## Why 5 was missed

Of the hops measured for each path, 1.2 are new, 2.4 lie before a fork, and 1.0 confirm a predecessor. The rest of the
probes find the distance and make sure of silence: 30% of destinations never answer. The forks alone are half of the
target, and leaving them out gives the 48% above. We kept the accuracy.

## What these figures leave out

The vantage points ran one after another, so they did not compete for routers' rations of replies. A hop whose ration is
spent through two probes is stored as silent. On Linux routers with their default of one reply a second, a rehearsal
with 30 destinations stored `* * destination` for the path we looked at, and missed a reroute between those hops.

## Since then

The thrift described above was [taken out](bugs/k025-discovery-carries-hops.md), since it gave wrong hops.
