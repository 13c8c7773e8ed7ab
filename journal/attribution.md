# Whose path it is

With five events at once, a shift was swallowed by a link's failure, and the later events had a precision of 0.91 to 0.99. On real servers they were also shown late or never.
That lateness was the planner's time: `eval` of the same seed detects all five in 3 to 12 s.

## How it was studied

[A program](attribution/funnel.go.txt) ran `eval` with [taps](attribution/taps.py.txt) in triage and the pool. Each mismatch, claim, call, tie and root was printed with the true event of its path, and with whether its import was stale.
"Full" is `bad-day.yaml`, seed 66002, and "mid" is that with 50 vantage points. Every seed here was tuned on.

**Wrong guess:** that later events are lost in the queue of 16 traces, or to the gap between one hop's traces. Each dropped a few dozen mismatches of an event that had hundreds traced. None was changed.

## What was found

| Seen | Cause | Now |
|---|---|---|
| 1,837 of 2,077 roll calls in 70 s were of no planned event, and real sightings waited behind them | The search traces stale imports, and every such trace counted as spreading | Like paths are asked first |
| A shift's site of 134,000 paths joined the link after one call | Both hops were in one AS. But the shift's paths turned off in the AS before | That tie needs the routes to part in the link's AS |
| The same, another time | The site seemed slight, since another had its paths in doubt, and the link adopted it for its likeness | A whole hop that is in use is adopted only as a rehash inside its AS |
| Two sessions of one shift stayed two events | The smaller was shown 0.4 s before the larger began, which forbade the merge | With one root they merge into the earlier |
| Some 5,000 changes of no planned event went to events | A weak claim asked only for a moved origin and a hop in common | See below |
| A de-peering's last paths went to the peering, the shift and the hole | Of equal claims the latest event won | The likest wins. An outage takes no path that gets through |
| A peering had 3,000 to 5,000 of the de-peering's paths | One site joined by a border on the way, and drew in all those of its origin | A new border takes no path that avoids it. Only sites with the root tie others |
| A black hole took 62,000 of the peering's paths | One origin's packets vanished while routers converged, within 4 s of the hole. The rest followed by origin | Not if they vanish in another AS. Only a hole's whole hops tie others |
| A black hole's first call came to nothing | By reading, a reroute's site beyond the hole covered it, for as long as that event grew | Only a young site covers, and none beyond a hole |

**Weak claims** in two mid runs, by the truth of their paths. Of those whose siblings did not bear out the import, about 370 were stale and under ten right.
Every right claim of a knock-on also resembled the event, so that rule is deleted.

## Results

Full size. Runs ended at 60 s, and the first at 70, so none has an undo. Each row has the changes above it. Any change redraws the run, and the last row also has other changes to the search.

| Build | `detect_s` of shift, peering, hole | Other events' paths in link, depeer, shift, peering, hole | Calls | Duplicates | Wrong answers |
|---|---|---|---|---|---|
| Before | 12, 9, 11 | 38, 180, 2,897, 2,168, 635 | 2,077 | 11 | `false_changed` 1, `false_stays` 7 |
| Likes first, where routes part, claims, covering | 5.5, 8, 11.5 | 56, 0, 1,889, **5,111**, 2 | 1,471 | 11 | `false_changed` 6 |
| A new border's avoiders, and its core | 5.5, 6.5, **23** | not read, 0, 2,018, 3,880, 1,199 | 1,086 | 13 | **1 false event**: the hole with the peering in it |
| Holes' ties, strangers, no busy hop adopted | 5.5, 5, 11.5 | **5,671**, 13, 1,123, 526, 686 | 1,158 | 13 | none |

The link's 5,671 came of a silent hop at the place where the routes part. That, the merge into the earlier event, the need for several lost borders and the exception for a rehash came after the last run, and have only their tests.
No change was measured by itself. **Duplicates are no fewer.**

Mid 62003 gave the peering a precision of 0.88 before, and 0.96 with avoiders. Mid 62001 whole reached four events of five both before and after the second row, and took 399 and 423 s of CPU, the latter with the taps.

## Stale imports that make events

`knownissues/stale.yaml`, seeds 401 to 424. The scorer takes most of these events for background, so they were counted by their first path's truth.

| | Shown, of stale imports | `false_events` |
|---|---|---|
| Before the two rules | 16 | 0 |
| Plainly stale samples count even if the first route was measured; under 15% of an origin's imports opens nothing | 8 | **2** |

Both false ones were found from imports, and neither rule applies to them. Of the eight, three were found from a measured route that had carried a stale hop over. The store does not say which hops those are.

## A ration that one shard uses up

A crowd of changes in a shard that no longer hears a last router outweighed its replies to other shards, so that one vantage point's cut would be found.
Under a ration the shards that hear it lose it on some paths too, and after such a cut they do not. Each now says so in its roll.
A dark route that only gains a hop is no sighting either. The three harmless plays pass, and the holes of `silenthole_test.go` are still found.

## What failed

- **Asking like paths in every shard.** One with a single vantage point cannot ask how others fare to the same destination, and rehashed flows were missed on 10 seeds of 12.
- **No weak claim for any import that its siblings do not bear out.** A rehash is just that.
- **Adopting no whole hop that is in use.** Rehashed flows were missed on 6 seeds of 10, against 1.
- **Every new border as a gain.** A shift onto an unused neighbour then refused its own ripples.
- **Tracing a silent path with no like paths asked.** A check's result does not say which TTL it began at, so it cannot be told from a host that is down.
- [Counting an emptied hop once](roots/widen-once.patch) still fails a story.

## What is left

- **Two events at one hop share its site.** On mid 62004 a peering moved paths off the hops that a shift was leaving. The shift's site took them, and the peering was shown after 32 s.
- A peering has its root only some 15 s after it began, since its first traces go by other ways. Until then the old ties decide.
- A de-peering's ripples are still six to nine events, and an event inside an AS still takes stale imports for rehashes.
- A black hole takes 11 to 14 s: a check, like paths, a trace, a second check and a roll call each wait out a silence in turn.
- Three stories fail on about one seed in ten, with or without these changes: `TestPathsThatGoHomeAreNotTakenForAShiftOnTheirDetour`, `TestAFewSamplesDoNotSpeakForALargeSiteThatIsStillInUse` and `TestFlowsThatAreRehashedBetweenTheOtherWaysAreFound`.
  Skipping one random draw in `sift` made the first two fail on their usual seeds, so the draw is kept, which mends nothing. Asking for 20 samples in place of 8 in `belief.Estimate` passed the second on five seeds, and was not run at size.
