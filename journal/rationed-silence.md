# Silence that a rate limit caused

Two wrong answers had one cause: a router that is out of replies looks like one that never answers.

- On FRR, a Linux router with no route sends about one refusal a second. Its refusal came at whichever TTL had the luck, so `p1 br1` and `p1 * br1` alternated, and each was recorded as a change.
- With 400 vantage points of one provider discovering at once, 23% of the first routes lacked a hop.

## Before a route's end

The end answers every TTL from its own on, so this silence changes the route's length, and cannot be left to match anything.

| Option | Outcome |
|---|---|
| More tries | Not built. There were five already, and other traces compete for the same reply |
| Have `Diff` ignore it | Not built. The route would still be wrong, the branch would still be blamed on the hop before, and an old log would apply differently |
| **A control:** a probe for the end just after each one for the silent TTL | Kept. A ration that allows the second would have allowed the first |

With an end that ignores 0 to 11 packets and then answers once a second, 35 of 72 traces had a false silent hop before, and none after.
On FRR, none of 103 and of 108 changes was only a silence, in two runs. A real silent router costs two more probes, and only when it is new.
What remains: a new silent router just before an end that is also out of replies is left out, until a trace finds the end with replies to spare.

Two independent attempts to break this found two more of the kind.

- A refusal that only the probe with TTL 64 drew was dropped. The trace ended as a `gap`, and the old route passed for confirmed. It now ends the route.
- With UDP probes, two Linux hosts with 200 targets and the default limit gave a false event of 62 unreachable paths, and a page. The prober now counts, for each last router,
  the destinations that answer and then ignore a second probe, and takes no such host's silence for a black hole. Counting every miss was rejected, since a hole that heals under a trace would look the same.
  In one run afterwards no path was unreachable, but **an event of 10 "rerouted" paths remained**, which I did not trace. Most of those routes end in `gap`, which claims nothing.

That learning came too late for a host that begins to ration while it is watched: the incident `host-rations` still gave a false event. One trace cannot tell a spent ration from a black hole by UDP alone.

| Option | Outcome |
|---|---|
| Never take a destination's silence to UDP for a hole | Not built. A filter on a customer's port would go unseen, and its dead routes would stay current |
| Three echo requests, where only the destination is silent | Kept. Linux does not ration echo replies. `host-rations` then had no event, and `customer-filtered-udp` still had its 60 paths, in one run each |

A host that drops pings too is left to the learning. No ping is sent where a router is silent as well, since it is another flow and might go round the hole.

## Inside a route

**Holding the route back** until every hop has answered was rejected by arithmetic, and not built. In one provider's network nearly every path crosses a rationed core router,
so hearing each hop once takes about 14 hours for 90% of the paths, and a Linux router with its default limit would take three days. All that time those paths would be unwatched.
**Filling the hop in** from other paths was a bug once already: at a balancer the guess is wrong, and its correction is a change.

So the route is stored as measured. A read compares each silence with the vantage point's other routes, and serves it as `unknown`, with their hops as choices.
That stores nothing, so it covers old data too. A lane of the planner asks those hops again.

`eval`, 100 vantage points of one provider, 50,000 routers, 1,500 destinations, `icmp_rate: 25`, seed 11, one run each. Discovery takes about 190 s.

| | At 30 s: right | Right with choices | At 420 s: right | Right with choices |
|---|---|---|---|---|
| The label alone | 59.3% | 89.5% | 58.1% | 97.6% |
| And asking again | 59.2% | 88.5% | 69.7% | 97.4% |

Without the label the two columns are equal. **Exact routes are still far from 99%:** the routers cannot answer faster, and a remap spends about three of their replies on one hop.
A discovery that predicts hops and probes only forks is the way to that. Where the choices are wrong, I did not find out why.

## The watch was spending the rations

In a story with a router of 12 replies a second, asking again stalled with 143 and 241 of about 565 hops left. The watch was sending that router 40 probes a second:
a check whose first TTL was silent, and whose second confirmed the route, told the pacer nothing. Two attempts to tell the pacer from the new lane
still left one seed in four, and one in eight, stalled. Telling it from the watch left at most 2 hops on eight seeds.

That also helps events. 24 paired runs with 30 vantage points, 168 occurrences, with both changes; the routes there are imported, so the new lane has little to do:

| | Before | After | 95% interval of the change |
|---|---|---|---|
| Reached | 57.7% | 58.3% | -5.7 to +6.0 points |
| Reached at 95% | 71.4% | 77.4% | +1.2 to +10.8 |
| Mean `recall_120` | 0.882 | 0.926 | +0.013 to +0.076 |
| Mean `route_sets_120` | 0.744 | 0.799 | +0.025 to +0.086 |

**That gain did not hold on unseen seeds.** With this and all the other changes of format 3, 342 occurrences gave +0.9 points at 95% (-3.0 to +4.7), and -0.008 in recall.
Either it was luck, or another change took it back.

## A warning about the planner's stories

The first version of the lane took part in the draw even with nothing to do, which changed the random stream, and at least two stories of overlapping events failed.
They pass again now that it joins only when it has work. That is luck and no proof: `TestPathsThatComeBackToAnotherFailureAreReportedInThatOne`
fails on 12 of 40 seeds at `1fb2b1e`, and the suite plays two.

## A ration that has only just begun

With probers of UDP, and Linux's default limits switched on in a sound network, 5 of 9 runs on real routers had a false event of about 100 inferred paths, which paged.

Every false `dark` trace was made in the first three seconds of the ration. The prober [tests the routers](silent-witnesses.md) whose silence makes a route dark, but spared one that had given 16 replies since 2 s before the trace.
Those replies were from before the ration. With UDP it now counts only those since the silence began. Doing so for every protocol was tried: it costs tests in each large hole, and there [a contrast](../internal/plan/README.md#from-a-mismatch-to-a-site) guards silent destinations already.

One such trace was enough, since the confirming check and the roll call are datagrams too, and meet the same rations. That is still so: **the trace is the only guard.**
With 4% loss and 300 probes a second, three lost pings then made an event now and then. A silence that rests on pings alone now takes six, as any other does.

| Runs with a false event | Before | Replies since the silence | And six pings |
|---|---|---|---|
| `TestLinuxsRationsMakeNoEventForProbersOfUDP`, budget 100 | 21 of 30 | 0 of 40 | |
| The same at 300 | 20 of 30 | 0 of 40 | |
| At 300, with 4% loss, for 4 minutes | not run | 2 of 24 | 0 of 24 |
| Real routers | 5 of 9 | 0 of 6 | 0 of 4 |

The other way, a ping as each check's last probe, would guard the roll call too. It was not built: a ping is another flow, and may go round a hole.
