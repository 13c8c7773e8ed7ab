# Current routes, from switches

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem, and how we knew

The shard cast and lifted doubts as it applied an event's updates. An undo doubted every hop of every route traced since the event began, and each then took a trace.
A route that avoided an undone site was not current for ten minutes. So true routes stayed in doubt (`doubts-linger`), and each order of undo, merge and late trace needed a rule.

## What we chose

The leader logs three things by bitmap: paths **held**, paths **cleared**, and single hops **questioned**. Replies lift doubts in the shard, as before.
These options were weighed, and only the first was built.

| Option | Verdict |
|---|---|
| One ground for all switches; the leader keeps the union | Chosen. A new leader clears what the shard holds and its listing does not, once its board is as new as the watermark says |
| A set for each switch in the shard | Thousands of sets for each vantage point, and an orphan whenever blame moves to another link |
| The leader lifts all doubts too | A trace can be stored between a decision and its entry. So a new route must be doubted by the entry that stores it |
| A detour is current again when its switch is on again; a contradiction is lifted when it is off | Both serve an untrue route in the seconds before the next flip is noticed |

**Freshness still reads events, though only towards doubt.** `wrong_current` counts any untrue route that an open event has reported, a stale import too.
So such a route is not current while its round outlasts its switch. That is now the largest part of what lingers in the story of the healed black hole.

## Measurements

[tally.patch](current-from-switches/tally.patch) sorts the scorer's reads of true routes by phase and by kind of doubt. The figures are the share not current, of the true routes of an event's own paths,
60 to 70 s after its undo. Over all paths the share is lower. The model, the search and the grouping all changed between rows, so no row shows one change alone. All seeds were tuned on.

| Build | `flap.yaml` | `n-healed-black-hole.yaml` | Drawn, 36 probes a second | Runs with `wrong_current` |
|---|---|---|---|---|
| Any wide switch's end questions every change of its time | 1.5% (2 runs) | 7.8% (6) | 50% (3) | 2 of 11 |
| Only the kin's largest does, and only in its ASes and origins | 0.5% (4) | 8.8% (10) | 49% (2) | 1 of 16 |
| A lane for the checks that mend; "as before" means the route at the onset | 4.8% (12) | 23.5% (16) | 15% (2) | 2 of 30 |
| "As before" means any earlier route | 0.5% (5) | 10.3% (24) | | 2 of 29 |
| Another switch excuses only its own zone; old spells are left out | 0.3% (5) | 7.7% (16) | | 1 of 21 |
| Chores compete for routers; all earlier routes are compared | 0.4% (3) | 8.8% (12) | | 1 of 15 |

In the last row 5.6 of the 8.8 points are rounds that stay open. At 36 probes a second the search was pressed nearly all the time, so the chores had about one probe a second.
Nothing was run at full size, and the cost in reach of the mending lane, a tenth of a pressed budget at most, was not measured.

## Each wrong answer, and its cause

| Seed | Cause | Now |
|---|---|---|
| hole 3 | Detours at a router inside the destination's AS were not questioned. We took it that a narrow kin covered only its listed destinations | It covers their origins |
| hole 4 | A trace that carried the lost hops renewed a reported route | Those hops are in question |
| flap 4 | A path traced in a long round was cleared while that stayed open | It stays held |
| flap 8 | A trace that ended just after the hold lifted it | It must begin after |
| flap 4 | By our reading, a background switch in another zone excused the whole route | It excuses its zone |
| hole 13, twice | A round reported a path after it had been traced home. The second time, home was a corrected import | It needs a later trace |
| hole 4 | The route at the onset was dark, so by our reading the hop asked was one that the way home has too | All earlier routes are compared |
| hole 9 | A detour passed to a later cause's event, just before its own undo | **Open.** It needs a wrong grouping, and a doubt at each new report would let grouping choose probes |

A seed plays differently after any change, so a seed that no longer fails proves little.

## Wrong guesses

- **Patience by the latest contradiction.** In a small network the watch renews it every few seconds, so the route was never traced. It now counts from when the chores first saw it.
- **Chores at idle urgency.** The search's routine checks kept routers booked, and two chores in three were refused on a quiet budget.
- **A hop to ask on every route.** A first trace into a black hole ends in a gap, and only a trace can question that.

## Small networks

The scripts and stories have tens to hundreds of destinations, and want every route current within two minutes. Counting the orders of
`TestLoopThatHealsOntoADetourIsNoUndo` (100 destinations, 20 probes a second) showed the watch taking 63% of the budget while most of the 150 moved routes waited.
The figure is how many were not current after two minutes, on one seed. Each row includes those above it, and other changes landed between them.

| Change | Not current |
|---|---|
| None | 52 |
| A chore's trace is charged by the route's length, and not 10 or 20 probes | 13 |
| A small budget may have two traces under way | 17 |
| Any trace of a changed path asks its hops in question, and the search's traces are charged by length too | 0 |

The third row was a wrong guess at the cause, and its own gain is not shown. A log of each path's doubts found the real one. The search traced paths again in each new era,
carried the two hops at the vantage point's door, and so left each of them in doubt.

| Fault | Cause | Now |
|---|---|---|
| 1,181 paths were `unreachable` after a refusal of 7 s | A prediction never contradicts its proof, and nothing traced those paths first | A refused check is tried again like a broken route. Each that is found whole earns four more tries, so a lasting cut costs little. Full traces were too slow for the story's 70 s; a remap at the refusing hop is not |
| A loop of 2 s at the undo was the new route of 19 paths in 200 | The last trace won | A broken trace never replaces a whole detour |
| Paths of a small import stayed current during a failure | The listing looked for new paths only in a new tree | It looks after any import that adds routes |
| A silent detour was current after its undo (drawn seed 3011) | It was questioned at the destination's TTL, which the shorter way home answers too | The silence before the destination is questioned, and only a trace settles that |
| A path that was remapped home stayed in doubt while another round was open | That round had once reported it, and no chore may read an event | Where probes are plenty, every partial trace of a changed path is finished |
| On FRR, a lost customer was also a sure failure of a healthy core router | Linux rations its refusals, so most traces go dark a hop early. With one origin the two switches stayed apart | Paths that go dark just before a router that refuses others have one cause with them |
| One vantage point lost a per-packet balancer's way, and 480 paths of the others were reported, some as `changed` | Half of their replies come from the other way too | Only a vantage point whose own tests have lost the way reports paths, and none of them is verified, since no one reply shows it |
| Paths that were wrongly inferred to have moved stayed in doubt while the event lasted, on at least 4 seeds of 10 | A report that is taken back needs a whole trace, and nothing sent one | Where probes are plenty, a path that a switch gives up is traced whole |
| 5 to 14 of a black hole's 200 paths had no trace after 38 s, and its first hop never answered again | A fifth of the traces were repeats. Putting the chores' second looks last was not enough | The search, too, does not trace a dark path again in each era |
| A maintenance window said that every path was back | Rounds are dated to the start of a second. The window allowed for that, and its list of paths did not | Both use one test |

**A wrong guess.** A round kept one time for a vantage point's latest report, so each new report put all its traced paths in doubt again. We let any later reply lift that.
On seed 13 of the healed black hole, a reply from before the hole then made an untrue route current. Now each path is marked as it is reported, and only a trace lifts that.

**Rejected.** In drawn seed 3007, an event wrongly took on paths that sat on another's detour, 3 s before that was undone. Doubting every detour at each new report
would remove that `wrong_current`, but only by making true routes not current at random. The fault is the grouping's.

## What is left

- A detour is seldom current while its event lasts: 57% to 80% of true routes are not. Dark ones never are, and the others wait for a second look at every hop.
- A round that outlasts its holds keeps a reported path's old route from being current, and no chore is sent for that, since grouping must choose no probe.
  At first that covered a partly traced detour too, which then never became current (`TestAPathThatWasTracedBackAndLeavesAgainIsTracedAgain`, six of six).
- The rules of format 2 stay, in `format2_doubts.go` and `format2_fates.go`, since its proofs depend on its doubts.
- A question in the lull of a quick flap lasts 40 s, and so into the next round.
