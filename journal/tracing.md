# How a trace decides what to send

## The problem

The planner learns an event by a loop of check, remap and check again, so a remap's latency is paid several times before
the first report. A classic traceroute takes one round trip for each hop and one timeout for each silent probe. It also
has to be right: a hop that is wrongly silent spoils a predicted route, and a false black hole opens an event.

## The design

A trace has no phases. After every reply or timeout it works out again, from all that it knows, which TTLs are still in
question, and asks for those. Between two answering hops that are both on the known route and as far apart as before,
nothing is in question. Elsewhere it walks out from new ground, or searches between two hops whose distance changed.
Full traces and remaps differ only in which TTLs may be carried.

Figures are from `go test ./internal/prober -run RandomChanges -v`: 2,000 routes with one stretch replaced, 8% silent
routers, 4% loss, 8 ms a hop. Each row is a one-line edit of `tracer_plan.go`.

| Remap | Wrong | Probes | Median | 99% |
|---|---|---|---|---|
| **as built: 2 TTLs at once each way, 3 tries** | **0** | **8.8** | **260 ms** | **920 ms** |
| 1 TTL at once | 1 | 8.1 | 340 ms | 1,100 ms |
| 3 at once | 1 | 9.7 | 280 ms | 940 ms |
| 4 at once | 2 | 10.6 | 280 ms | 860 ms |
| 2 tries | 13 | 8.3 | 280 ms | 920 ms |
| 1 try | 323 | 7.9 | 260 ms | 740 ms |
| no second look | 1 | 7.8 | 200 ms | 800 ms |

A full trace of the same changes takes 16.0 probes and 340 ms, with 1 wrong.

We expected wider windows to be faster. They are not: most zones are two or three hops long, and what is left of the
time is silence, which no window shortens. Two is the knee.

## The second look

Sending a trace's packets within 50 ms makes a change in mid-trace rare, but events are exactly when we trace, and
routing is then still converging. A trace that found a change therefore asks its first surprising hop again, and any hop
beside the change that answered earlier. That costs one probe and one round trip. The test switches routes after each
possible packet, 140 cases: without the second look 29 give a route that no packet took, and with it none does.

The first version asked the hops again once, up to the end of the route as it then seemed. When a route grew, a stale
reply from the destination lay just beyond that end and cut the new route short. The rule is now that every reply older
than the change is doubted whenever it comes into the route.

## Black holes

The first rule was six unanswered probes, sent within half a second, and then a wait for late replies. Reading how the
simulator's routers ration replies showed the mistake: a spent ration silences a router for the rest of that second, so
six quick probes are one sample. They are now spread over 0.9 s. A black hole takes 1.2 to 1.5 s to prove.

## Packets

Paris traceroute numbers UDP probes by their checksum, which NAT rewrites. We send the number beside its complement, so
the checksum is the same for all probes of a path and no field that identifies a probe is one that NAT touches.

Comparing with scamper on Linux routers failed twice, and neither time through our packets. Its IPv6 UDP traces never
arrived until checksum offload was turned off on the veth. Its IPv6 TCP traces disagreed with ours
on routers that hash the flow label, and agreed once they hashed ports instead; it seems to number those probes with the label.
