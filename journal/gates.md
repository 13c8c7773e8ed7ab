# Gates: 1,700 lines that gained nothing on fresh seeds

## The problem, and how we knew

At `d1e3b89` the planner reached 59% of 448 events in small drawn scenarios, 77% of 108 in middling ones, and 68% of 240 that overlap. The aim is 90%.
We gave every missed or wrong path the reason for it, by holding the planner's own records against the truth at the two-minute mark.

| The largest reason, in the misses of the small scenarios | Events |
|---|---|
| The paths were at no site of any event | 68 |
| They were at a site, and the budget did not get to them | 38 |
| They were reported, by the wrong event | about 25 |

In the middling ones 9 of 25 misses were wrong merges. One cause also showed as several events in 37% of cases. Many of those were changes of policy:
a site was one hop, and a session between two ASes is many hops, in two directions and two families.

## What we built

- **Gates.** The way from one AS into another is a cell, as a hop is. A new border's gate has the paths that could be drawn to it.
- **A search by exits.** Routers forward by exit, so the survey asks each hop of the event's AS once for each exit, and not once in all.
- **Ties have grades.** A small cause beside a large one waits 12 s before it is taken for a remnant. An event in a later round takes in nothing large.
- **Followers.** No probe can show that a path was on a detour that has since failed. One that is now on a way which only that failure opened is reported.
- **Fair silence,** lone imports, and the panel's order, as [below](#false-events).

## What each gave

The seeds are our own, one run each, and all were used for tuning. Any change sends a run down another course, so 2 points either way mean nothing.
The first column is `draw` 203 to 455 in steps of 4. The second is 16 seeds each of [three scaled-down scenarios](gates) of overlapping events.

| Build | Of 448: reached; no duplicate; false events | Of 240: reached; recall of 0.9 |
|---|---|---|
| `d1e3b89` | 59%; 63%; 11 | 68%; 90% |
| Gates alone | no gain; 70 to 74% | |
| With lenient merging of remnants | 2 points fewer | |
| With the search by exits, stricter ties and more of the budget for pressing sites | 62% | |
| With paths placed on their predicted detours | 63% of the first 142, against 60% | 68%; 92% of the first 189 |
| With followers, the flap rule and lone imports | 61%; 68%; 8 | 70%; 93% |
| With fair silence | 63%; 65%; 5 | |
| With the panel's order, and no inference at an unproven site | 62%; 65%; 1 | |

So all this seemed to gain about 3 points. The search, the ties, the followers and the sums of repeated roll calls were not each measured alone.

## On seeds that we had not seen

| | Without | With |
|---|---|---|
| 83 middling scenarios, `draw` 2002 to 2334 in steps of 4: reached, of 568 | 399 | 404 |
| Precision of 0.99; no duplicate; located | 490; 339; 550 | 471; 325; 540 |
| False events; `false_verified`; `false_undone` | 51; 65; 4 | 76; 13; 5 |
| 19 of the seeds 1000 to 1023, seven at full size: reached, of 138 | 94 | 95 |
| Precision of 0.99; no duplicate | 121; 91 | 116; 87 |

In 55 s of `core-link` on seeds 201 to 210, both had a median of 2.5 s and missed the same two. Seed 208 took 35 s without gates and 2.5 with them, where an earlier run without had taken 2.

The first three rows are `521cb75` against the build with followers. Seed 2230 ended in time with neither. 48 events were reached only with gates, and 43 only without.
The last two are [the earlier runs](keys.md#the-last-runs) against `b595929`. The other five seeds were lost, or did not finish.

## What we chose

**We took it all out again,** but for the corrections below, which each have a case that was plainly wrong. The gain was the fit of rules to the seeds whose misses we had read.
[The patch](gates/gates.patch) is what `b595929` added to the planner. With the corrections alone, the small scenarios reach 57% against 59%, with 8 false events against 11.
Ten of the seeds 1000 to 1023, none at full size, reach 46 of 74 against 47, but only 34 have no duplicate, against 44. We have not found out whether that is chance.

A miss is a recall or precision just under 0.99, and any rule moves a dozen events across that line each way. A gain of 3 points takes some thousand events to show,
so the fresh seeds should have been run after the first change, and not after the sixteenth.

## False events

`quiet`, [scaled down](gates/quiet.yaml), shows about four false events in each run of two minutes, before and after. Most are a patch of stale imports to one origin, with a few paths wrongly inferred beside it.
One run in four also had one of 10,000 paths or more. Following those showed three faults.

| Seen | Cause | Now |
|---|---|---|
| A roll call found 30 of 30 moved, at a hop of 31,000 paths that had not failed | The hop was short of replies. Its stays were silent and counted for nothing, and its stale imports answered at once | Silence is a stay while the hop is heard, and the call waits for it |
| 32,000 paths were reported and taken back, again and again | The panel took wrong inferences for an undo, and the site then forgot its stays and inferred more | A site that always had stays keeps them |
| 27,000 paths to one origin were reported within a second | A site that a key implied was judged by the other sites' samples | It needs eight of its own |

Each fix ended its case, and the next run had another: the largest false event of 13 runs still had 98,000 paths, from a hop whose last reply fell in the same quarter second as the change.
The rule now allows for that, and the case was not run again. The count in `quiet` did not fall. These runs had gates, and the last two rules have no test that fails without them.

`TestStaleImportsThatShareADetourAreNoEvent` had failed on 13 of 40 seeds. Its imports are 13% of a hop against a bar of 15%, and calls are repeated until one is lucky.
An event does not pick one destination of each origin, so such lone imports no longer make a site among paths that stayed. It now passes all 40.

## False undos

In [`flap.yaml`](second-look/flap.yaml) a link fails for good 4 s after a flap. The two became one event, and the flap's undo closed it.

| Seeds 31 and 150 to 239 | `false_undone` | Reached, of 637 |
|---|---|---|
| A later round takes in nothing large that only lies beside it | 3 | 471 |
| Nor what shares its key; and the panel asks first where paths are still away | 0 | 482 |
| Those two rules, without gates | 1 | 487 |

The panel had asked each path at its first site, to which it had indeed returned. In the one that is left, seed 234, the two were still one event, which now rightly stayed open.
The flap's returning paths then made an event of their own, with 80 `false_verified` and one `wrong_current`. Only splitting an event would end that, and none can be split.
On seeds 601 to 700 the last build had `false_undone` on 3, and no other wrong answer. That is about as often as before these rules, at 3.5%, so they mend only some of its causes.

[Two causes of `false_verified`](bugs/k045-echo-shown-at-next-failure.md) were mended later. Seeds 901 to 1000, which were not used for that, then gave 3 `false_undone` (930, 940) and 9 `false_verified` (903, 930, 940).
Just before, they gave 1 and 4, both on seed 908, so 100 seeds show no gain. In each of the three a round is shown within 1.5 s of another failure on its paths, and is scored as that one.
`wrong_current` comes with and without those fixes: on 2 of 400 seeds before, and on 2 of 400 with builds on the way. It was not traced.

A trace that ended in a gap had also made a path `unchanged`, which had gained a hop beyond it. Such a route can no longer be proved to have stayed.

## A round that no change shows

A test of ten quick flaps on real servers failed once in 24 runs, in two ways. Both came of a link that fails again while its paths are still stored on the detour.

- **No round opened.** If no path had been traced back, every stored route was true, and no probe could differ. A trace on an undone detour is now a sighting if the link has been silent for 3 s.
- **The round lacked some paths.** A new leader knew a path's earlier route only if it had not been traced since the undo. It now reads that from the path's changes.
  `TestANewLeaderBetweenTwoRoundsFindsAllOfTheSecond` failed 58 of 108 runs before, and none after.

The test on real servers then passed 64 of 64 runs on a loaded machine.

## What failed on the way

- **Handing paths over** from the fringe of one event to the heart of another ([the patch](gates/yield.patch)). It reached 122 of 174 against 123, and gave 48 `false_verified`:
  a proof is of one event, and does not carry over.
- **Merging every small neighbour as a remnant.** 79 of 361 such merges were wrong, and each costs both events.
- **Sharing stays between an event's sites.** A stay at one hop says little of another.
- **Keeping apart two black holes of one AS** if the later was known to be up. A hole's parts can be found a minute apart, so we took it back. It was not measured alone.

## Wrong guesses

- That gates would raise the share reached, and then that they at least cut duplicates. The paths that they add are mostly behind one or two vantage points, where the budget decides.
- That the busiest router's excess had one source. In its worst seconds it is by turns the fallback TTLs of checks, which can be 40% and are not booked,
  roll calls, which are booked and never wait, and the hops of traces that nobody foresaw. We did not change that.
- That a build was far worse in `quiet`, from one seed: 7 false events against 1. Eight seeds gave 29 against 30.

## What is still missed

[The earlier list](keys.md#what-is-still-missed) stands. Two cases cannot be won as they are scored. Scattered paths behind one vantage point need more probes than two minutes have.
And where a second event's paths are all among the first's, one wrong path has it credited to the first, for a recall of 0 and a `false_undone`. That was 1 of 48 overlapping runs, and 3 with gates.
