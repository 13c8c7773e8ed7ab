# Presuming paths back after an undo

**Problem.** After a reroute is undone, each of its paths needs a reply of its own to be current, since [a repair may leave a few behind](bugs/unprobed-taken-for-back.md). Most of those probes ask the mended routers, within `hop_cap`.
In `bad-day.yaml` at full size, 6% of the core link's million paths were current a minute after its repair. The rest read `suspected`, just like paths of which nothing good is known.

**What was there already.** A path that a check had shown moved is doubted at that check's TTL alone, and one agreeing reply there lifts it. An inferred path needs one reply from each site that it crosses. An outage's alert says "recovering: N of M paths checked, all back". Only the presumption was missing.

**Decision.** As a round is undone, the shard keeps the set of its paths at each vantage point. The planner draws from those that nothing has probed since, checks each at a site's hop, and logs the counts with a bound. Reads then give `presumed_back` beside the route's staleness.

| Choice | Why |
|---|---|
| A field beside `staleness`, and no new value of it | Clients and alerts that know `suspected` go on working, and nothing can take it for current |
| Its own draw, and not the chores' checks | Those are spread evenly over vantage points, and not over paths. A path that is silent never passes one, so those that have passed are no sample |
| A bound for each shard | It needs no word from the pool, and survives a failover in the shard's log. A bound for each vantage point would take 25 times the checks of one router |
| The [audit's](audit.md) bound | It holds however often it is read. 75 checks give 5%, and 375 give 1% |
| Outcomes count in the order of the draw | Replies come before silences, so the first outcomes would flatter |
| Paths that are stored on the detour are presumed too | They are 1% of a core link's and 7% of a depeering's, and each needs a trace |
| An outage's checks go on until ten paths can be left | Its alert [waited for each path](set-of-cut-paths.md#closing-a-large-outage). It now closes once the bound, times all the round's paths, is under its rule's threshold. A customer's share of the bound would not do, since all that are left may be that customer's |

## Measured

In `eval`, by reading every sixteenth path's standing each 5 s. There is no score for it yet.

| Share that is current or presumed back, by seconds from the repair | 10 | 15 | 20 | 25 | 60 |
|---|---|---|---|---|---|
| A link of 200,000 paths, 32 vantage points of full size, seed 5 | 0.001 | 0.9997 | 0.9996 | 0.9996 | 0.9996 |
| The link of `bad-day.yaml` at full size, seed 62001, by the first rule below | 0.003 | 0.004 | 0.79 | 0.9895 | 0.989 |
| The same, current alone | 0.003 | 0.004 | 0.005 | 0.006 | 0.06 |

That run's 6,375 checks missed 22 paths. Its depeering had 70% at 57 s, since it closed after 24 s and other events were still open on many of its paths.

**A wrong first rule.** A path was presumed only if every suspicion on it dated from a round that had it. But any incident's undo suspects all detours, so a second event's end took the presumption from the first one's traced paths: 0.8% of the link's, which held it at 98.9%, and 7% of the depeering's.

**Silence at the mended router.** On `failover.yaml` with seed 74104, a link of 2.9 million paths, nothing was presumed 55 s after the repair. Its router rations its replies, and a tenth of the checks missed with six probes. A wrong guess was a per-packet balancer: of 736 unanswered or differing checks in the next run, 728 were silent.
With eight probes, the newer cap and no failovers, 13 of 1,943 missed, and half the paths were presumed after 35 s, when that run ended. Sixteen probes were not run at full size. With 32 vantage points, and every router answering 50 probes a second, they gave 63% after 35 s and 85% after 60. The black hole beside it had 95% after 29 s.

**A second wrong rule.** Any reply took the presumption from a route that had been measured about when the round began, as it might be the detour. On real routers all had just been discovered, and 6,100 of 21,688 paths lost it to a probe that agreed. Only a route that has changed now does.

**Outages were left out at first,** since each path's check asks its own destination. But on real servers, with 40,000 paths at two vantage points of 50 probes a second, the alert still fired 220 s after a whole repair, with 9,717 checked. With the bound it closed after 126 s, of which 120 are its hold.

## What is left

- The bound is for the time of the checks, and for a shard. Ten paths that are left behind among a million are presumed back with the rest, until their own check.
- Behind a rationed router the chores take most of the replies that the random checks need. Holding them back until there is a bound was not tried.
- A path that another open event may have moved is not presumed.
- A round with under 64 paths in a shard gets no presumption there, so a small flap's routes are as often not current as before.
