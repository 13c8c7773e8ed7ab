# Paths that are exposed to another branch's fault

## The problem

One of two equal core links dropped everything, on FRR. The event had 327 paths and read "complete". Of 172 customers with one prefix, 27 had no probe on that link.
One of those lost 69 of 120 TCP handshakes, and had "No events" and a clean `trace`.

## Options

| Option | Verdict |
|---|---|
| Track several flows of each path | It multiplies the store and the budget, and 16 flows still miss a branch of eight one time in eight |
| Have the planner try other flows of the paths beside an event | It would be measured, but is one more lane in the planner, for an answer that the routes already imply |
| Store each balancer as it is learnt | A new table to keep right across changes of the network |
| **Read it from the routes when somebody asks** | Chosen. Nothing is stored or probed, and it is the same at every server |

## How

Each vantage point reads eight of the round's old routes. A *fork* of one is a stretch that an unmoved path passes by as many other hops. If one of the round's leads is on that stretch, the paths on the other branch are exposed.
They are found by the branch's last hop, which is the port of the router where the two meet. Going by the first shared address would miss the paths that end at that router's customers, and most of those behind two parallel links: a first version that did so for branches of one hop found 20 paths of 200.

A shift of some prefixes also leaves a hop that lies on a branch. So the event must have moved at least as many paths as are still on that branch.

`trace --flows` is one call for each flow. A single call for all would have outlasted the 20 s that a trace may take, since one-off traces get a fifth of the budget.

## What is left

Branches of unequal length are not found, nor links in a bundle, which have one address. Two ways of one length that policy keeps apart look like a balancer.
A round that is over is read from today's routes, so one whose branch never came back exposes nothing.
`BenchmarkExposure`, a customer's list of events beside an open one of 3 million paths at 400 vantage points, takes 97 ms on three busy cores. `BenchmarkWatched`, the same list with no filter, took 75 ms. Its fixture has no balancer, and it has not been timed on real servers.
