# Roots, ripples and splits

At full size one cause was shown as several events, 10 to 17 times a run, and two causes still became one: a new peering was swallowed, or a shift had a precision of 0.69.
Sites were tied in pairs, on their first trace, and nothing could undo a tie.

## How it was studied

A build wrote down every site, trace and size that the pool saw, with the simulator's truth beside each trace. A second program played such a **tape** through the pool's own grouping in seconds,
so a rule could be tried on 50 runs without running any. Before any change, the replay gave 34 duplicates where the runs had 33.
It cannot show what a grouping does to the sampling, so every rule was then run whole.

"Mid" is `bad-day.yaml` with 50 vantage points, two shards and events to match. "Crowded" is [the small one](one-cause/crowded.yaml). All seeds of 62001 to 62112 were tuned on.

## What the duplicates and wrong merges were

| Kind | Seen | Now |
|---|---|---|
| Parts shown 2 to 8 s before the event's border was known, and merged later | Nearly half of the duplicates | Events with no root yet are one if they share a border that they have changed by 3%. A small one waits 10 s |
| An AS at the lost border chooses again among its other ways, or its new route draws paths | Up to 14 in one run. Some of those origins never crossed the border | A ripple |
| A path leaves one detour for another while routers converge | 4% to 24% of a de-peering, 15% of a new peering | A ripple |
| A black hole behind a tunnel: the last hop is one that the route never showed, so it did not count as silence | 7 duplicates on mid 62009 | Tied by the AS in which packets vanish |
| A new peering had 400 sites, the most that an event may | Mid 62003 | A site of one origin counts as a third |
| A chain of small sites, each tied to the next by an origin or a busy border, ends in another large event | Mid 62003, full 62003, crowded 62101 | Roots that rule each other out forbid the merge, or split it |
| A site joined on its first trace, and later ones show nothing of the event's border | 6,850 of a peering's paths in a shift, full 62003 | It is split off |

## Decisions

**Origins alone do not tie.** Most small events whose origins were all a shift's or a large de-peering's were background: large origins are in every event.
A ripple needs its place too, or so many origins that chance is ruled out.

**A doubtful ripple may be 1% of an event at most.** With no limit, a de-peering took 3,500 of a peering's paths and lost its reach (mid 62003). A duplicate costs no reach.
The limit brings some duplicates back: 12 against 5 on mid 62005, until it counted only the doubtful ones.

**A split waits 6 s.** A new site at a busy hop was sized at 43,000 paths, and had 1,200. Splitting at once made more duplicates than there had been (72 against 64), and one black hole was split and merged twice a second.
So a site's size is also held to its samples, and nothing but the same root joins what has been split.

**The shard passes the paths, not the pool.** The catalog only says that a site has come from another event. Each shard then moves that site's paths in one update, which also lists the site in the new ledger.
A new leader that finds the site in the old ledger alone takes it up there first, and then passes it in the same way. The ledger could already hand paths over, so no entry applies differently.

**A lead stays in its list, marked.** Shards count the leads that they have followed, so one cannot be taken out.

## What failed

- **Ripples of a new peering,** by the AS at its end. It took a de-peering's ripple at the same AS, 5% of its size.
- **A ripple that joins a new border.** A whole new peering to the same origins became a de-peering's ripple (mid 62003).
- **Any event with the lost border is part of it.** A detour that fails shows that border too, on paths that were never traced onto it. Two stories failed.
- **A roll call counts an emptied hop twice.** `widen` adds a wide cell to itself, so most failed links are sized at double, and sampled at half the rate. [The one-line cure](roots/widen-once.patch) fails two stories,
  `TestPathsThatWereRefusedWhileRoutersConvergedAreTraced` and `TestPathsThatAreStoredOnAnImportedDetourAreInTheNextRound`. Neither was traced, and it is not merged.

## Results

`eval` of `bad-day.yaml` at full size, 165 s. Both builds came before the last edits, and neither had the day's changes to sampling, search or closing.

| Seed | Build | Reached | Duplicates | Precision of `link`, `depeer`, `shift`, `peering`, `hole` | `peering` swallowed | `false_events`, `false_changed` |
|---|---|---|---|---|---|---|
| 62003, tuned on | Before | 3 | 10 | 1.00, 1.00, 1.00, 0.94, 1.00 | 0 | 5, 19 |
| | Roots and splits, no strays yet, `widen` cured | 3 | 2 | 1.00, 1.00, **0.96**, **0.87**, 1.00 | 0.01 | 4, **124** |
| 65002, not tuned on | Before | 3 | 18 | 1.00, 0.99, 0.69, no event, 1.00 | 0.63 | 0, 0 |
| | With strays, and the day's cure for sprayed hops | **2** | 3 | **0.97**, 1.00, 1.00, 1.00, **0.97** | 0.03 | 0, 0 |

The false events of 62003 were small, and were not traced. On 65002 the link kept some of the peering's sites, probably since a site was not passed to an event that had its cell too.
That condition is gone, and a replay passes them at 34 s. The hole kept a site of 1,200 paths that the shift had cut off far from it, which is not mended. **What was merged has not itself finished a run at full size.**

Replays of nine mid tapes, which score sites and not paths: 64 duplicates became 43 with roots, ripples and the wait, and one swallowed peering became none. Later rules were replayed on other sets of tapes, and not apart.

Twelve crowded runs, 62101 to 62112, tuned on. The later build also has the first change below and the day's other changes, so the gain is not the roots' alone.

| | Reached of 72 | Precision under 0.99 | Swallowed over 0.01 | `largest_120` of 0.95 | Duplicates | Mean `detect_s` | Wrong answers |
|---|---|---|---|---|---|---|---|
| Before | 40 | 12 | 3 | 61 | 54 | 17.5 | `wrong_places` 2 |
| After | 48 | 10 | **4** | 65 | 37 | **18.2** | `wrong_places` 1, **`false_verified` 4** |

## Two later changes

- **One site, two events' paths.** A new peering's site at a busy hop also infers the paths that a shift has taken off that hop. Those are now left to the event whose border they left.
  On 62003 at full size, stopped at 65 s, the peering held 58 of the shift's paths at 60 s, against 7,941 in the run above. The planner's stories pass with it. It has no test of its own, and does not help mid 62004,
  where both events move paths off one border.
- **The hole always leaves.** Sites with no root stay with the id. If that was a hole's, it kept another event's paths and proofs: the four `false_verified` above.
  Now there are none on that seed, and the hole's precision is 0.97 for 0.62.

## What is left

- **A site that two events share, and that is larger than either's own, hides both roots** from the split. A shift stays swallowed on crowded 62106.
- **A new pool cannot split** until it has eight traces of each root, and sites send none after their first 35 s. A wrong merge from before an election then stays.
- **The old ties are all still there.** Roots overrule them, and should replace those that go by a border. No tie was taken out and measured.
- **A link that converges for 10 s** is several events on 9 seeds of 30. The five that were read had four causes: a site that is silent at first stays a hole, a second move inside an AS,
  a refusal that moves back along the route, and rehashed flows that are found 20 s later.
- **`false-verified` on drawn 5063 is no merge.** The event is a de-peering's, with true proofs. The scorer credits it to a hole that took the same paths a second after it began.
- **On FRR,** when one router dropped packets on two links at once, the smaller event took 887 of the larger's paths (2 runs of 3). Planned work beside an unplanned shift was rightly two events,
  but the planned one had the other's hops among its suspects, and paged (2 of 3). Neither was traced.
