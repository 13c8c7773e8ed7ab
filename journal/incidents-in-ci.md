# Real routers in CI

The first trial on FRR routers found ten wrong answers that the simulator cannot show. [The incidents](../incidents/README.md) keep such a network in CI.
The difficulty was to make a test of real processes and the real clock that never fails by chance.

## Which incidents

The first choice was five ports that go down. Four of those cannot be in CI, because Changewatch itself does not answer them rightly every time.

| Incident | What went wrong |
|---|---|
| A core link, a peering or a router goes down | Packets are lost until the routers converge. In one of about 20 such failures, the headline of a clean reroute read "1 of 659 paths unreachable", and stayed so. Probably one trace met the convergence |
| The customer's port goes down | The router then has no route, and Linux sends about one refusal a second. All 60 paths were cut off, and four runs read 55 of 60, 49 of 58, 17 of 60 and 54 of 60 unreachable. One had two events, and in one the event was open a minute after the repair |
| Both upstreams go down | The same: about 498, 519 and 541 of 600 |

So CI drains the link, the peering and the router, which moves the same kinds of path and loses no packet, and cuts the customer off with a filter.
The others stay in `play.py`, under the same judge. The cost is that CI sees a loss of carrier, and rationed refusals, only at the isolated site.

Those counts were too low because a trace that fell silent counted as arriving. Since it counts as unknown, four runs of four have passed `harm`.
One of them still had two events, and another left one open after the repair.

Two more incidents failed, and were known issues:

| Incident | What goes wrong |
|---|---|
| `site-unrouted` | The paths break off at their first hop. In nine runs of nine an event was "perhaps" four hops further on, at a link that the other sites still crossed. Two of those also had one that was sure of `br1` |
| `peering-down-beside-work` | Traces cannot tell this peering from the next link, so its cause stays a guess. A window on any hop that the paths left or took then covers it |

At first CI played those two, and demanded the wrong answer. That was a flaky test: a wrong answer on the real clock is no more certain than a right one,
and one run on a loaded machine had no event to misplace. Each is now shown by a test of one package, with routes like the incident's.
Those tests are narrower, so neither issue is fixed until its incident passes too.

Printing the evidence of `site-unrouted` showed that the right theory led, at 55%. But the first guess is made before any hop has been asked about, and it stayed
for being a third as likely. A route that breaks off also counts against every later hop. [Clearing those that other paths still cross](incidents-in-ci/behind-a-break.patch)
put the largest event right in five runs of eight, and was not measured on the simulator. The other cause is in the prober: a silent trace ends after hops that it only carries,
so three in ten seem to break at `br1`. `locate` is not told which hops were carried.

Both incidents pass now. That patch was taken up, but only where most routes break at one router: clearing links behind every break cost 5 of 11 placed prefix shifts in simulation,
since a withdrawn route breaks at many routers while its border stays in use. [Locating](locating.md#ports) has the window's rule.

Three later incidents found more of the kind. A loop at `br1` and a shift of some prefixes were both placed at the far end of the network, and a null route at `br1` surely at `p1`.
The loop and the null route also made [no event at all](small-cuts.md). Linux answers nothing that it discards, so the judge of `null-route` takes either router as a guess, and only `br1` as sure.

Not chosen: a judge that allows a few unreachable paths, or a second event. It would pass exactly the answers that are wrong.

## What makes the lab steady

| Was | Trouble | Is |
|---|---|---|
| Routes had to hold for 11 s, since OSPF delays updates | Time, and no proof | OSPF has no delay, and the lab waits for the designed routes and for the spare BGP route |
| 96 traceroutes at once, 35 s into a fault | With nine labs on two cores, a neighbouring lab's fault began 9 s late. They also spend the refusals that the prober needs | 36 at once, after the answers have been read |
| A change was anything that traceroute showed | A half-converged network could start the clock | The clock starts when a sample shows the whole of the expected change, and all 660 paths must then confirm it |
| OSPF's dead interval was 4 s | A starved daemon could add a fault. This was foreseen, not seen | 120 s |

The judge still sleeps until 35 s and 60 s. Polling until an answer is right would pass one that is right only for a moment, and an event that closes too soon.

With ten to twelve labs side by side on two cores, a run takes 160 to 221 s. CI's five passed all of 38 such runs, on four builds.

## Several stages, judged by ping

The judge had passed 30 runs of 30 while reports and alerts were wrong, since it read neither. Two incidents now have stages, IPv6 and ping as their truth.

| Incident | Passed, on a busy machine | In CI |
|---|---|---|
| `hole-then-detour` | 6 of 6 | Yes |
| `filter-shrinks` | 2 of 3. In the other, one filter made two events 9 s apart, which both paged. That looks like `one-cause-two-events` | No |

A filter that took the customer, and a minute later the peering, paged twice in 3 of 3. That story, `filter-spreads`, was at first dropped as wrong. It is back with the same judge, and [the system was mended](bugs/spreading-outage-pages-again.md).
