# BGP as a source of the search

Probes find a change of policy worst: a new peering moves a few origins at each of hundreds of hops, and a shift of prefixes follows no pattern that a sample could teach.
A study of bounds had found that the Loc-RIB of each vantage point's first router names 94% to 98% of such an event's paths. BMP was already read, but only into
[hints](router-feeds.md): 100 a second through the catalog's log, each traced from every vantage point. A depeering is hundreds of thousands of updates, so they gave way to a sample of eight.

## How updates reach a planner

| Option | Why not |
|---|---|
| Through the catalog's log, in batches | Every server would store and apply what one shard needs for seconds |
| The server that hears a router pushes to the shards | It must know who leads, and which vantage points a router serves, which only a shard's routes show. What it sends during an election is lost |
| **Each leader fetches from every server** | Chosen. A leader asks only for the routers on its own routes, a server keeps three minutes of each router's changes, and a new leader simply starts from the first |

With no router connected, each leader asks each server once in 5 s.

An update says only where a route now goes. The old way could be read from the stored trace, but then a table that is sent again, a changed community and a trace that maps badly to ASes all look like changes.
So a server keeps each router's last way, in six bytes a route, and a first sight of a prefix is no change. That is why a reset or a first table moves nothing.

## What the simulator's routers say

A router's route is its best path by what it knows at the time, chosen for no source in particular. So packets that a router steers by their source do not follow it, and
it speaks when it has switched itself, which may be many seconds before the routers beyond it have. Both turned out to matter. `eval` puts the updates straight into the server's tables.
`bench` encodes them with GoBGP and sends them to the real listener, after whole tables, and a test holds the two to the same moves.

FRR 8.4 has no Loc-RIB, so each neighbour's routes after policy are kept too. Against the real daemon every AS path began with the router's own AS, which made a border of an AS with itself. That AS is now dropped.

## From updates to answers

Updates open no event and place no site. They choose what is traced, and they add paths to an event that traces have made. The other way, a kind of event or site that rests on BGP alone,
would need its own undo, merging and proofs, and a wrong feed could page.

Each row adds to the one before. *Crowded* is `bad-day` with a router's failure too, at 30 vantage points, 30,000 destinations and 36 probes a second, on seeds 1 to 8, which were also used for tuning.
The rest of the planner changed between rows, and two runs that differ only in their random stream differ by about three events, so only the larger steps show anything by themselves.

| Step | Reached, of 48 | Median `reach_s` | New peerings, of 8 | Duplicates |
|---|---|---|---|---|
| No feeds, at the start and near the end | 28; 29 | 66; 65 | 2; 2 | 27; 21 |
| Named paths go to the event that took their traces, and routers' silence overrules the sites | 34 | 58 | 5 | 29 |
| A path that has lost two links goes to the more forsaken, and proves nothing for the other | 31 | 44 | 5 | 28 |
| A root goes to the event that has it as a key | 34 | 36 | 8 | 23 |
| *Rejected:* every such trace counts as hinted | 35 | 45 | 6 | 42 |
| Each burst needs its own samples, and ripples go by destination | 33 | 50 | 7 | 20 |
| Samples are urgent | 35 | 47 | 7 | 27 |
| Ripples go by origin | 33 | 47 | 7 | 21 |
| The largest unexplained root is traced first, and counts as hinted once it is overdue | 36 | 34 | 7 | 23 |
| A small event owns the root that it is a corner of | 33 | 44 | 6 | 23 |

What went wrong on the way:

- **Taking traces is weak evidence.** A failed link's site takes the trace of any path that crossed it, whatever else has moved that path, and so came to own a depeering: its precision fell to 0.94. Keys rest on all shards' traces, and decide first now.
- **Old samples vouched for new lies.** In a test, routers name a quarter of their tables as having joined a real new peering, 25 s after it. Its samples stood for them, and precision was 0.39. Hence a sample for each burst.
- **Stays while routers converge.** Seven seconds into a depeering, about a third of the sampled paths were still in place though their routers had spoken. Such stays still held a shift up after 24 s. They are now forgotten once one of them has moved.
- **Samples starved.** As a lane they got a thirteenth of what the sites' backlog left: 15 checks in a minute for 5,868 paths.
- **A trace that shows some other change**, such as a balancer's, confirmed its word. That is the likely cause of two paths in eight runs that were served as `changed` and had never moved. It must now have left the old way and changed a border, and the same seeds then had none.
- **A roll call may find one origin only.** The event then stayed at 18 of 5,800 paths, since it had taken few of the root's traces.
- **A link's other address family** has a next hop of its own, so its updates were no event's yet, and a fifth of a failed link's paths were `superseded`. An emptied site now keeps its paths until another event owns them.

Three more were found on FRR with 54,600 paths, after the results below were taken. They were mended and played again there. `internal/plan/routers_test.go` has a story for each, which fails if its fix is taken out:

- **An old update passed for a ripple**, and 96 paths that never moved were reported. A ripple must not be older than its event.
- **Seven of 128 withdrawn prefixes were pinned by a static route**, and their 2,121 paths stayed reported. Each prefix with several destinations now gets a check that speaks for it, and any probe at the old hop beats the word. That left 100 wrong after 20 s, and none after 50 s.
- **The prefixes of one origin found no owner**, since such an event's keys hold for that origin alone: 659 of 38,784 paths after 17 s. Those keys count now, which gave 36,630.

## Results

The aim was 95% of events reached, a median under 30 s and no wrong answer. **It is not met.** BGP finds changes of policy, and does nothing for black holes or for most of what happens inside an AS.

`bad-day` at full size in `eval`, cut to 70 s, so no undo is scored. Each cell is `reach95_s` and `reach_s`. Seed 66002 was used for tuning. The run without feeds is whole, and is of `aa9754b6`, before other changes to the planner.

| Run | Link | Depeering | Shift | Peering | Black hole | Wrong answers |
|---|---|---|---|---|---|---|
| 66002, no feeds | 20.5; 21 | 9.5; never | never | 34.5; never | 19.5; never | 17 false stays |
| 66002, `own`, as it stands | 19.5; 19.5 | 11; 47 | 16.5; 18 | 20; never | 21; never | 1 false event |
| 66002, `own`, with [no trace hinted](bgp-as-a-source/unhinted.patch) | 3.5; 3.5 | 12; 33.5 | 15; never | 20.5; 48.5 | 20; never | 1 false event |
| 6, `own`, a little earlier | 25; 25 | 17; 17 | never | 14.5; 14.5 | never | 1 false event, 1 false proof |

Three earlier builds reached 3, 3 and 2 events of 66002, with no wrong answer. Its misses are all within 0.02 of the bar: the depeering's ripples, to origins that no vantage point reached by the lost border, are taken by the other events.
Its false event is some 250 paths of which nearly all are stale imports. Hinted traces were the first guess, and a wrong one. That of seed 6 is the black hole's own inference, to which BGP added no path.

Small drawn seeds 1003, 1007 and so on to 1031, on four shards, with one build:

| Feeds | Reached, of 58 | Median | New peerings, of 4 | Failed links, of 23 | Wrong answers | User time |
|---|---|---|---|---|---|---|
| `none` | 41 | 41 s | 0 | 20 | none | 318 s |
| `home` | 37 | 39 s | 0 | 18 | 1 wrong place | 358 s |
| `own` | 40 | 30 s | 3 | 19 | 4 false changes, 1 false unseen | 371 s |
| `own`, with no trace hinted | 37 | 37 s | 4 | 14 | 6, of five kinds | |

An earlier build on twelve such seeds reached 61, 57 and 66 of 86, with 5, 2 and 55 wrong answers, 53 of them revised paths in one split. Of 13 new peerings and shifts it reached 4, 5 and 12.
The reviews took 1.8% of a full-size `eval`'s processor time, before they were slowed for quiet updates.

`bench` ran with 16 vantage points, real BMP and a server killed as the routers spoke. It reached two of three changes of policy and 98.5% of the third, with no wrong answer.

## Two more wrong answers, found by stories

- **An event took updates from before it.** Ten paths lost a border, and 30 s later that border failed for all. Their old words fitted the new event's key, and it reported them. The rule for ripples had covered only one way of being owned.
  Now no event has a word that is older than its first sign, and 20 s older than its other words on average. The first sign alone will not do, since an event may be found late.
- **An update vouched for any change that its trace met.** A hinted sighting skips the tests for stale imports. So an update for a path whose import was out of date elsewhere made an event of paths that never moved.
  A trace over an import now counts as hinted only if the update explains every zone. This may be the cause of the four false events on real servers, but their logs were not kept.
  Six crowded seeds and seven with a flap scored exactly the same with and without it.

Seed 67001 at full size in `eval` had no false event, before or after, and two false proofs in both. Those were traces of the depeering from 0.2 s before the shift, whose event had its first sign 1.9 s too early.
That is `false-verified`: no probe tells the two causes apart.

## Flaps

We let a link between ASes fail three times, for 30 s in every 50, with 12 vantage points at 24 probes a second, on seven seeds.

| | Reached, of 21, without feeds | With `own` | Duplicates |
|---|---|---|---|
| As it stood | 18 | 16 | 1; 4 |
| Tasks with a deadline go first among the urgent ones | 20 | 18 | 2; 0 |
| No look for a repair while the urgent queue is half full | 18 | 18 | 2; 0 |

In the two misses that we traced, BGP's own probes were not to blame. A vantage point's urgent queue was full, once with 186 looks for the last round's repair and once with tests of a balancer, so roll calls got one sample or none.
The first row's gap is within what the random stream alone does.

## What is left

- **A link between ASes that flaps** is still found later with feeds: the median `reach_s` above is 14 to 17, against 10.
- **`home` gains nothing**, and may cost a little. A provider's router does not see its customers choose another way, so its silence is no evidence.
- **The pool is not told of roots.** It still needs a roll call to open an event, which a busy vantage point at a small budget fails, and it merges events that BGP tells apart.
- **BGP as the evidence is soft state.** The ledger has only `inferred_changed`, and a new leader can say why for three minutes.
