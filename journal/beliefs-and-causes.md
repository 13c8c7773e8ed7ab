# Beliefs and causes: the second planner

## The problem, and how we knew

The first planner, whose last commit is `a2f586a`, did well on a lone failure. It reached 35 of 48 lone events of all kinds, and 10 of 41 that overlapped.
Each shard learnt each event alone, so sixteen shards paid for the same samples. An event was a list of changes that looked alike, so a later event was
swallowed by an earlier one, and one cause could show as 96 events. It had 139 named constants, and passed its tests with 23 of its rules switched off.

[The simulator was made harder first](split-origins.md), since it had routed all of an origin's destinations alike. Every figure here, the first planner's too, is on the harder one.

## What we chose

[The manual](../docs/planner.md) has the method. These were the choices.

**Sites, found by a pooled roll call, in place of changes grouped by likeness.** A change says which hops a path left. It does not say whether a million other
paths left with it, or none. So every shard samples each cell that the path was in, and the cell with the most *paths × rate²* wins. Size alone picks the
core link that one prefix happened to leave. Rate alone picks the single destination out of a failed link. [An earlier pooling](roll-call.md) only asked whether a hop was empty.

**Counts with a record, in place of a regression.** The first planner fitted a probit model for each event in each shard. The second keeps counts by leg,
source and class, which add up across shards in any order. Each fair sample is scored against what was known before it, so the trust in each kind of evidence is measured for each site.
We did not build a pooled regression, so this is a choice and not a result.

**Events as covers of sites.** Two sites are one event if they are tied and can have begun together. The ledger stays with the event, and the inquiry with the site, so a merge loses no sample.

## The rounds of tuning

On our own seeds of `draw`, 2 to 51, in the two smaller shapes. The sets differ, so only large steps mean anything.

| Build | Events | Reached | What had changed |
|---|---|---|---|
| First run | | 0.36 | |
| | | 0.53 | Votes before probes; a site starts from the weighted rate |
| | 132 | 0.61 | Shares of a small budget; rations from the rate of replies |
| | 88 | 0.64 | Old events believe only their own signature |
| `7cd6fda` | 126 | 0.63 | Ties in the dark; balancers need proof |

## What failed

- **Raw counts as a site's first rate.** Shards sample unevenly, so a small shard's stays outvoted a large one's moves.
- **A roll call for every sighting.** Most sightings are stale imports, and their calls starved real ones. A vote among stored routes costs no probe, and now comes first.
- **Learning a balancer from two replies.** A link that fails or returns gives two replies as well. The flapping link was then ignored from its second round on. Replies must now change twice in one burst.
- **"Back on an event's old hop" as an undo.** It swallowed later events whose detour crossed that hop.
- **Halving a router's ration on silence.** It collapsed to one probe a second. The rate at which the router did answer is stable.
- **Small sites as ties.** A few paths are tied to many things by chance, and chained unrelated events together. Only a site that is a fair part of its event counts now.
- **Merging two events that had each come and gone.** Two flapping links became one for good, and 3 of 13 rounds were reached.
- **Every moved path on the panel.** Paths that only another event's detour had brought to a link never came back to it, so its round never closed.
- **Showing every site of 8 paths.** At full size one run showed 451 events, 58 of them false, where the first planner showed about 90 and 5. The false ones were patches of stale imports.
  We had tuned on 30 and 60 vantage points, where this hardly showed. An event that rests on imports now needs up to 300 paths.
- **Searching around a site by looking each hop up in every tree.** It took a quarter of all the shards' time in `storm`.
- **A broken route as a route.** Among real Linux routers a path is often traced in the second when its route is refused or loops. Its next change then looked like
  a new event that had left the hop before the break, with the broken route as its old one. That change now continues the first.
- **Calling only the first hop that a refused route lost.** On one small flapping network it took `wrong_current` from 1 to 12, and halved what was reached. Two hops are called again.
  That hides a fault of the store and does not mend it: a refused detour can be served as current after its undo, and we have not found why.

## Wrong guesses

- We expected the pool to make `eval` faster. At full size it is no faster than with the first planner, and slower where events overlap.
  Listing a site's paths, predicting the routes of paths that another event had moved, and the searches took what the regression had.
- We tuned on small networks because they run in a minute. The faults that mattered most, false events and memory, showed only at full size, and late.
  Several full-size runs were lost when they filled 32 GiB with the collector set to 150%.

## Why it became the default all the same

At `d87f081` it did not beat the first planner on every row. On the same 185 occurrences it reached 117 against 103, in a median of 20 s against 56. It called 15 moved paths `unchanged` against 151,650,
and served 21 wrong routes as current against some 2,900, though the new store has a share in that.

## What that build missed

[The work on keys](keys.md) took these up, and has today's list. [`runs.csv`](beliefs-and-causes/runs.csv) has every event of that build and of the first planner. [The first planner's older runs](first-planner-runs.md) are kept.

- **False events are a step back.** At full size there are about 30 in a run of five minutes, where the first planner had 5. Most are patches of stale imports of 300 to 3,000 paths, which pass
  the roll call because their hop answers for other paths. A few infer far more paths than moved: the worst had 326,000. The floor of 300 paths took them from 58 to about 30, on other seeds.
  The next thing to try is to ask that some path be seen on the old route, by our own probe, before an event that rests on imports is shown.
- **`storm` is a step back:** 2 of 8 against 7. A link failure took a third party's 33,000 paths, because a young event accepts any change to destinations that it has moved.
  That cost both their answers. A black hole of 92,000 paths never became a wide site, for a reason that we have not found. Two more events stopped at 0.98 in recall or precision.
- **`second-event` is too:** 1 of 3 against 2. The first event's inferences stayed 2 to 7% wrong. We have not found why.
- **A core link behind a per-flow balancer,** or with one vantage point whose paths stay in doubt, is not reached. One seed that the first planner reached stops at 0.987.
- **The last 1 to 4% of an event:** a few destinations at hops that no site has. They are found late, or as events of their own.
- **Scattered destinations behind one vantage point on 36 probes a second.** A probe for each class takes longer than two minutes.
- **Two events on the same destinations within a minute** take each other's paths, which costs precision.
- **Traces made while routers converge** can join two routes with no sign of it. Doubting every trace of an event until a second reply would end that. It would also end the rule that a traced route is current, and was not done.
- **Verifying** comes last in the budget and is paced for the routers' sake, so it is far from its floor.
