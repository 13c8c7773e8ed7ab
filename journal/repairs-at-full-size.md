# Repairs shown as events, and events that share sites, at full size

**Problem.** On real servers `bad-day.yaml` showed a repair as an event in 5 runs of 13. Three were a new peering's, 1 s after its undo, with up to 52,049 paths. Two were a second round of the link, 24 and 44 s after its repair, with about 2,000.

## How it was studied

A build printed each site as it was found, each event's state every 2 s, and the simulator's truth beside each site's traces.
[`short-day.yaml`](repairs-at-full-size/short-day.yaml), with `--shards 2`, takes a minute of one core and has a minute after its repairs. Seeds 71001 to 71020 were tuned on, and 72001 to 72020 were not.
A change that seldom applies leaves the other runs identical, so its effect can be read seed by seed.

## What changed

| Change | Cause | By itself |
|---|---|---|
| **A slow repair is waited out, though its paths were never traced** (`undo/hosts.go`) | An event waited 20 s for a slow repair only if its paths' homes avoided all its sites. But most paths of a large event are still stored at home, so a third way looks like a move from there, and makes a site there. Now only a failed site counts, and none that the host took paths off | A story with 1,800 destinations shows the ghost on both seeds, and one with 600 never did. In `eval` of seed 67002 such an event had 94,349 paths and was not taken for slow. It stayed unshown only because the host's panel stirred in time. No small run changed |
| **No further round on a small site during another repair** | A round is shown at once. A peering's repair cut 669 paths for a moment, beyond a link that had failed. Now they form an event that must prove itself | The ghost of 71008 is gone |
| **A small loop waits during another repair,** 20 s at most | It caught 28 paths that no event had, so it had no host (72001) | Only its test. That seed was not played again |
| **An undo waits only for a site that can prove stuck** | One look that found a tiny site away held the whole event for 12 s, in which that site could never draw its eight. It did so twice on 67002 | Undos within 20 s: 67 to 69 of 70, and 61 to 65 of 67 on fresh seeds. The mean fell by 0.5 and 0.6 s. At full size, the link of 67013 closed after 7 s against 17 |
| **A late link goes to the event of its border** | Sessions that are dead at the first look were taken for failed links, and stayed with a link of their AS | 71017's link is reached. Its peering then reported 2,734 unmoved paths at the peak, against 98 in the whole run before, which was not traced |

| `short-day.yaml`, 20 runs each | Reached of 100 | Precision under 0.99 | Duplicates | Mean `detect_s` | `repair_events` | `false_unseen`; `late_closings` |
|---|---|---|---|---|---|---|
| Tuned on: `3eb25180` | 56 | 23 | 70 | 10.54 | 1 | 2; 0 |
| All but the small loop's wait | 57 | 22 | 68 | 10.59 | 0 | 2; 0 |
| Fresh: `3eb25180` | 57 | 21 | 97 | 10.84 | 1 | 0; 2 |
| All but the small loop's wait | 57 | 20 | 97 | 10.84 | **2** | 0; 2 |
| Those, and loops that wait for a converging event | 58 | 19 | 79 | 10.87 | 0 | **4; 5** |

The new ghost, on 72009, is five paths that went back 12 s after a de-peering had closed. The earlier closing probably ended its wait.
The second row also had two of the trials below, which changed no score.

At full size, the last row's build reached 5 of 5 on seed 67013, as `3eb25180` does, with no wrong answer and 2 duplicates against 3.
The de-peering was reached after 53 s against 81, and the peering after 43.5 against 30. The de-peering's undo took 18.5 s against 15.5, and one router had 3,559 probes in a second against 3,229. That build also had the day's changes to roll calls.

Seed 67012 ran for 190 s with all five changes and the first patch below, and has no baseline in `eval`. It reached 5 of 5, with no repair shown as an event and no swallowing over 0.002.
It had 10 duplicates, 2 `false_changed` and 2 `late_closings`. **Its peering was still open 44 s after the undo,** with nine looks in ten back. The rest were at 28 emptied sites that no path returned to, and each dip below three in four began its wait again. Whose sites those are was not traced.

## Planners that report seldom

On real servers (`5c24710f`, `bad-day.yaml`, seed 68101), all servers lost power at 118 s and were ready by 154 s. The link of a million paths was repaired at 135 s.
Its event was still open at 263 s, though its hop had answered looks since 151 s.

The pool closes an event once shards with half of its paths have found one back among the last 30 looks. A planner that works only every few seconds reports 20 or more at once.
The last 30 are then those of two or three shards, however many are back. The other rule, for unopposed looks, wants a call from every shard in every second.
Now a shard also counts if its latest looks came within 8 s and three in four were back, once most paths have been back for 12 s. The wait leaves prompt closings as they were: the gate is equal in its 16 quick cases.

| After an outage of 28 s, in `eval` | Before | After |
|---|---|---|
| 16 vantage points, a link of 150,000, 2 shards, prompt planners, six seeds | All close | Not run |
| The same with 8 shards, and planners stalled for 1.5 s at a time, four seeds | All close | Not run |
| Stalled for 3 s, seed 1 | Open 70 s after the repair, though nearly every vote is "back" | Closes 37 s after the repair, 15 s after the last prober's return |
| Stalled for 3 s, three other seeds | All close | Not run |
| `bad-day.yaml` at full size, 68101, stalled for 1.5 s | Closes at 163 s | Not run |
| `TestARepairIsSeenByPlannersThatReportSeldom` | Fails on 2 seeds of 6, as on `3eb25180` | Passes on 10 of 10 |

**That this was the real run's cause is inferred.** Its planners' gaps were not recorded. At one vantage point the link's replies came in bursts up to 4 s apart, and a look's trace followed it by 6 s.

**A wrong guess.** A new leader asks only the paths that it has seen off the hop, if it has any, and after a repair those are the few that stay away for other reasons.
Stories with up to one such path in 30 all closed within 6 s. The bursts at single paths on the wire looked like that, but had the size of tests of swaps.

## What was not merged

- [**Loops wait for a converging event**](repairs-at-full-size/loops-wait.patch). Most duplicates of a wide peering are loops of its first seconds. They count as outages, so they skip the 10 s that other small changes wait.
  The patch has them wait if a shown event moves the same origins. It took 18 duplicates off 97, but the last row has nine wrong closings for two. Those that were read are of duplicates, so it may be chance. Forty more seeds would tell.
  Letting every loop wait took duplicates from 70 to 49, and the mean `detect_s` from 10.5 to 11.1.

The rest are in [one patch](repairs-at-full-size/trials.patch), each under a letter.

- **`d`: a small site on a converging event's detour is that event's.** Most sites in the wrong event are such second moves, with two to five traces. It reached 54 for 56, and had 21 imprecise events for 23.
- **`k`: date an event back, to take a site from before it.** On 71008 the de-peering was then in time with the link, and was swallowed whole.
- **`e`: split off a large site that is only possibly a ripple.** It was meant for 67012, and applied in no small run.
- **`b`: hold back whatever leaves an open event's new link.** It passes the first story too, but is a second rule for one case.
- Parting two roots of one AS, if one's links answered after the other's had gone, changed no score.

**A wrong guess.** The link's second round on 67012 was at few vantage points and stayed open, as if a per-packet balancer had been forgotten during the outage. Three stories of that showed no such round.

## What is left

- **No fix has run on real servers,** and no ghost of those runs repeated in `eval`. That their causes are the ones above is inferred. The second round of 67012 began just as the 35 s for the last routers ran out, and is not explained.
- **`undo_s` is empty for an event whose recall never came to 0.99.** That is why a third of undos count as not seen: in the small runs, 70 of 100 had a score, and 67 of those were under 20 s.
- **A peering that draws the paths of a closing border** (71004, 71009). Each path has left a dead border for a new one, which is just what a de-peering with a spare link looks like.
- **A site that one vantage point's new peering has, in a de-peering** (67012 on real servers). A border that was in use by the time of its roll call is not new, and so no root.
- **A site gets no traces once another event reports its paths,** so a wrong first guess stands.
- During a wide peering's undo its sites count three times as many paths as moved. On 67002 it reported 55,676 that never changed.
- On 67002, a dozen single origins of imports were put to a roll call five times a second for minutes, and found doubtful each time. A sighting that comes `Again` is not held to its swap's pace.
