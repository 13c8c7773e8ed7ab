# Open leads

Faults that independent models saw while testing format 3, and that have neither a fix nor a test in `knownissues`. Delete a line when it gets either.

**Promises**
- On real servers, `bad-day.yaml` with seed 67012 showed a second round of the link 44 s after its repair, which [is not explained](repairs-at-full-size.md#what-is-left). The fixes for the other repairs that were shown as events have not run on real servers.
  In `eval`, that seed's peering was still open 44 s after its undo, though every look found its path back.
- On real servers, `bad-day.yaml` with seed 68101 left the link open after a repair during a loss of all power. [A likely cause is fixed](repairs-at-full-size.md#planners-that-report-seldom), and [the one repeat](independent-check.md#after-the-last-fixes) was not clean.
- Planners still fill their cores in `bad-day.yaml`. One that falls behind now [sheds optional work](deadline.md), which has not run on starved real servers.
- `faults.yaml` with seed 4 ends with one of `late_closings`, for a repair 2 s before all servers are killed. That was on starved cores, with `aa9754b6` too.
- `failover.yaml` had no `reissued_probes` in [six runs](bugs/traces-repeated-across-failovers.md#six-more-seeds), which is too few to call that mended. The check misses a repeat for one hint or alert under one leader.
- In two of those six, seeds 74100 and 74104, the core link was not reached in 120 s. Release 0.4.0 misses it on 74104 too (recall 0.972 against 0.968), and has not run on 74100.
- The audit of a rolling upgrade from 0.4.0, seed 771302, failed check 4o, for a proof whose prober was wiped before it logged the acknowledgement: the audit's gap, since its tap has the trace.
- In one record of five servers, 39% of the checks near a failover were made again, against 26% at other times.
- A prober that stops sending, and falls silent just before it would say so, keeps current routes for up to 10 s.

**Events**
- `TestOneLinksFailureIsOneEventOnASmallBudget` depends on its random stream. With another, it had a second event, and a like run showed one of 142 paths at other hops, which began 13 s after the link's. That was not traced.
- In `core-link.yaml` at full size, with 50,000 listed paths, the share of new routes that are right fell from 0.98 at 90 s to 0.17 at 180 s. It is not known whether the list matters. At a tenth of the size, with a like list, the share only rose, but from 0.10 to 0.24.
- Drawn seeds 64019 and 64023 had one `wrong_current` each at `bbbcbcd2`, and some stale imports near an event now show as `changed`, which the scorer does not count.
- On Linux routers, an undo left 10,844 paths suspected at a vantage point that its event had never moved, and 0.4% were current a minute later. Their routes had been discovered just before the event, which is probably why.
- On Linux routers, an outage of 10,896 paths was routed round after 15 s. Its alert had no update for 200 s, and 2,329 of its paths made a second event.
- With `feeds: own` at a budget of 24, an undo's looks can [swamp the urgent queue](silence-first.md#what-is-left), and a flap's next round is then missed (1 of 21).
- After a rationed refusal's repair, a path to a silent destination was once still stored as broken 40 s later, in a story with another random stream.
- A path that a new link draws from beyond the routers of the event's zones could still be `inferred_unchanged`.

**Routers' feeds**
- With `feeds: own`, [real servers](full-size-runs.md#without-and-with-routers-feeds) had 4 false events on one seed, and 4 false proofs on another. [Simulated runs](bgp-as-a-source.md) had small false events of stale imports, a false proof, and second events for links that flap between ASes. [One cause of false events](bgp-as-a-source.md#two-more-wrong-answers-found-by-stories) is mended, and real servers have not run since. With `home`, fewer events were reached than with none.

**Alerts**
- Discovery's estimate of the time left was 2.7 times too long, on a discovery of 80 s.
- After a relapse, an alert was still open 120 s after the repair in 2 runs of 5. That may be the longer hold after a lull.
- An outage on a path that went straight from a reroute into a hole named a link that does not exist (once).

**The watchlist and exposure**
- With probers of UDP behind Linux's rations, the loss of one address was inferred for all 130 paths behind the break (`default-rations-udp`, 2 runs of 3).
- A prober of 0.4.0 ignores a row's packets, and coverage does not say so.
- A row with an address inside a listed prefix matches nothing unless that is the address probed. A watchlist in `lists` that does not fit is logged every second, and is no problem in `status`.
- A prober forgets at a restart whose resets are a firewall's. Until that path's next trace, a check takes one for the host's. Whether that can close an alert was not run.
- **The way back** has no second half. Traces from both ends go dark alike whichever direction fails. A far prober would have to report the probes that it receives, and the pool to merge that into the event's place.

**Delay**
- In five recorded runs, a slow link was guessed two links from the true one, which is more than "on or near". The test of `slow-link-blamed-early` plays only a guess that is one link early.

**Events, on FRR routers** ([incidents](../incidents/README.md) plays the abrupt failures, but CI does not)
- About one abrupt reroute in twenty keeps "1 of 659 paths unreachable", probably from a trace made during convergence. It did not show in 68 stories of a drop, refusal or loop of up to 3 s before a detour.
- Seen once, and not tried again: a spurious "cut off" gap of 8 s.

**Events, in simulation**
- A prober on drawn seed 2219 takes its IPv6 side for cut off. Whether it truly is was not checked.

**Rations and round trips**, from earlier records, and not reproduced since
- A firewall that has always refused some silent destinations, but says so only every few seconds, can make a false event.
- With rationing routers, 2.6% of discovered routes were wrong even with their choices, and UDP gave [one false reroute of 10 paths](rationed-silence.md).
- On a busy host, an alert called 10 paths slower (11 ms, up from 1) on a detour that adds no delay.

**Recovery**
- A drill with production's key that starts out of its reach still replaces it when they meet, if the drill has more probers, or production had none for half of the drill. With more servers than replicas, production undercounts its probers.
- After `accept-loss`, a vantage point that stands removed, and has over 16,384 destinations of its own, can [lack one](kept-removals.md#figures) that was later added for all.
- A prober that had been frozen was once found dead, with no line in its log. Its exit status was not kept, and 24 more freezes did not repeat it. By reading, only a signal ends a prober without a word.
- Under load, a restarted server on one or two shared cores took 46 s to over 115 s to catch up, and imports on overloaded cores have given up. The first was not run again. Two imports of 200,000 routes went through on three cores while one server after another was stopped for 3 s.

**Tests**
- Under the race detector, at a load of about 300 on 32 cores, two tests failed once each. `TestAServerWithASlowDiskLeadsNothingUntilItRecovers` gave up waiting for the slow server to lead nothing, and `TestShardsAreAddedDuringAnEvent` had a read refused for want of a quorum. `TestNewVantagePointsFillAddedShardsAndOldOnesStay` failed once at a load of about 150. None was traced.
- `TestReadsAboutPathsFindTheServersThatHoldThem` failed once under the race detector at a load of 146, and not in 80 more runs. By reading, its client shunned a server until three checks in a row were quick. Each try now has a new client.
- `TestOneOpeningAndOneClosingAcrossFailover` once had no closing notice on two starved cores. It is not explained.
- `TestARollingRestartBreaksNoPromise` needs three restarts within its run of 30 s, which a load of 240 did not allow.
  At a load of 200, a server that it had restarted once stayed `unreachable` for over a minute. Its log was not kept, and the cause is not known. The test now prints the logs.
  Its port cannot have been given to another test or an outgoing connection: `loopback.Claim` holds it, below the kernel's range. A reading of the links and the handshake found no state that would last.
  Twelve more runs passed. With six at once on six busy cores, one failed before any restart: servers that were up lost their connections to missed pings, and elected again for a minute.
- Under the race detector, at a load of over 100 on 32 cores, three tests failed once each. `TestEveryServerAnswersWithTheLatestWrite` had a read refused, and `TestAReadThatIsPassedOnIsRefusedForWantOfAQuorum` had no answer in 10 s.
  `TestAFloodIsRefusedAndSparesTheRest` counted over 128 open streams. None was traced. Each then passed 12 runs of 12 under the race detector, at a load of about 200.

**From the eleventh independent check**
- While one server was stopped in bursts, writes to the others failed or took over 1 s in 3 of 9 runs, against none before elections were made to wait under load.
  It has been [traced](independent-check.md), but has no fix or test. Two short stalls earn a server the longer patience, so it keeps its groups until it finds itself slow.
  With stalls of 0.35 s first, writes took up to 1.2 s in 5 runs of 6, all within the first 5 s. Without them, none did in 9 runs. One write failed, at the first stop, as one that may or may not be stored.

**Outages and their reports**
- On FRR routers, a black hole that began 2 s after the repair of an unrelated reroute paged after 33 to 39 s, against 21 s with no repair before.
- An outage on an older event's detour can page under that event's headline, a few seconds before its own event is judged.
- As a rationed refusal of silent destinations was repaired, its inferred paths became `no_answer` in 3 runs of 5, so the closed event had too few. It did not in 2 runs since silent traces of those paths were stopped.
- Of 1,500 dark paths, 500 got a detour. The closed headline had about 1,470, though the labels summed to 1,500.

## Around cluster version 2

- A report's path-minutes are fewer than its rounds' paths times their lengths, and rightly: it stops counting a path that is seen home. In one recorded run it gave 1,140, the rounds 1,204, and the true repairs 1,048.
- [An alert's traces](bugs/traces-repeated-across-failovers.md#the-cause-at-full-size) may still count as `reissued_probes` at full size.
- A removed destination leaves about 380 bytes.
- A row that went from an address to its prefix under 0.3.0 stays tracked when it leaves the list after the upgrade. It looks like one that was also added by hand.
- Private origins that a sync of 0.3.0 took from another network stay until the origins are loaded again. They look like the operator's own entries.
- `events` and `report` choose the target that stands in for an address by what is tracked now.

## From the last independent checks

Each was seen on real programs, but has no script that repeats it, or was not followed up.

- If paths are added while a link is cut, and it fails again 10 s after its repair, the roll call can choose the router before it. That is then a second event, and not the next round (8 plays of 16).
- A reply from after a repair was the proof for a second event (4 of 6).
- With a failover every 8 s, a black hole often makes no event until the failovers stop, though it [pages](set-of-cut-paths.md). After one of 30 s, at a budget of 30, some true routes were still `suspected` 100 s later.
- A path that stays cut off between two events [got the cut as its old route](dividing-the-planner.md#a-random-stream-for-each-part-not-landed) on 1 seed of 30. At `0f03ec3a` all 30 pass, as do 30 of `TestAHoleBehindAnAddedHopLeavesNoEventOpen`, where a return had once been taken for a move. No fix is known for either.
- [Grouping has more leads](one-cause.md#what-is-left).
- One handover to a standby took 26 s, while servers were paused.
- When IPv6 went wholly silent and its targets had never answered, there was an event and no problem in `status` (once).
- A restore with 0.3.0 drops later pauses and lower budgets.
- An outage of 180 paths whose destinations never answer can open with all 450 paths reported (2 runs of 3). Its alert's count was right.
- Two restarts of a prober, 3 s apart, hand its lease to a standby even if that cannot measure, which left 24 s unwatched (once).

This one repeats every time.

- When a site is cut off at its window's end, `window_ended` comes after about 50 s, where it took 20 before [traces were wanted](bugs/unwatched-window-all-clear.md).
