# Telling silence from a rationed refusal

**The problem.** Many destinations drop all probes, so their routes end in a gap. Their only sign of an outage is a router's refusal, and their only sign of a repair is silence.
But routers send a refusal or two a second, so most probes of a refused path draw silence too. Testers showed missed pages, alerts that never closed, and histories full of turns between `dark` and `unreachable`.

## What we do

A ration does not look at destinations. Each rule rests on that.

| Question | Evidence | Where |
|---|---|---|
| Does this router ration? | Three probes went unanswered, to destinations that it had just refused | The prober |
| Has a silent path begun to be refused? | Its own check was, in the last 4 s, by a router that has just sent this prober three refusals without a pause | The prober |
| Is a refused path still refused? | The router rations, and has refused something in the last 2 s. The hop is marked as carried | The prober |
| Is it back, though others are refused? | It was checked in random order with one of those, which drew twelve refusals while it drew none | The planner |
| Are all back? | No refusal for 5 s, or for four times the longest pause between earlier ones, up to 30 s | The planner |

A path that is still refused passes the fourth test once in 4,096 at most, whatever the ration, and its next refusal puts that right.
With 54 of 60 paths mended and 100 probes a second, all were stored as mended in about half a minute. Under a ration of one a second that took up to two minutes.

## What failed

- **The refused path last in each round.** That seemed the stricter order, since a waiting refusal would go to the others first. But a prober sends in bursts, and a check that leaves alone has a better chance than each of a burst. Only a random order is fair.
- **Carrying the refusing hop into every dark trace,** even of paths that it had never refused. That would put the break at the right hop. But the first traces come before the ration is learnt, so one cut showed at two hops.
  Of 300 stories with rationed refusals 10 failed, against 4 before, and 6 with what we kept. Three of the 10 lacked paths or showed two events where some prefixes were withdrawn.
- **Carrying a refusal that only a check had drawn.** The shard sets aside a change that rests on a carried hop, so half the stories of withdrawals lacked paths.

## What an independent model then found

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A harmless reroute before a firewall that had always refused read 14 to 40 of 300 paths unreachable, and paged. It had been 1 to 7 | More traces now get the refusal, and a refusal after a gap counted as a cut | During a change or an event the shard keeps such a path's gap, and sets the whole trace aside. A refusal that was stored as no change becomes the usual end | `TestARerouteBeforeAFirewallThatHasAlwaysRationedItsRefusalsCutsNothingOff` |
| After a pause and a restart, 66 of 100 refused paths "got through again" | The 5 s without a refusal had passed with no probes | The wait begins with the first silent trace. A repair now shows up to 5 s later | `TestAStandstillIsNoRepairOfRationedRefusals` |
| With three vantage points on one ration, 145 of 244 did | A silent trace of a path that was only inferred counted as its return | It counts only once the path has been traced as refused | `TestSilenceIsARepairOnlyOfAPathThatHasBeenTracedAsRefused` |

## What is left

A route that was traced once, and ends in a gap, may have been refused unheard. The shard guesses from the vantage point's other routes: if some have always ended at that router, a new refusal is no change.
That misses an outage at a router which also has an old filter. It makes a false event of a firewall that sent this vantage point no refusal during discovery.
Telling them apart needs the test above for each such path beforehand, and a stored record of it. We did not build that.

A check is one chance in many at the second's refusal, so some paths of a rationed outage stay `no_answer`. After 90 s that was over a third of 60 paths in 1 story of 36.

A path whose old refusal is first heard just as a reroute begins still counts as cut off by it.
