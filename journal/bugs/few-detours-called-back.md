# A window missed a few paths that stayed on a detour

**Found by.** A model, while it made ["back" need proof](../proof-of-return.md).

**How it showed.** Work takes three paths off the window's hop, and they stay away. That makes no event. The window ends with no path away, presumed or in doubt.

**Cause.** `maintenance.survey` added to a window's events the paths that are cut off, unwatched or lost, and none that were only rerouted.

**Fix.** It compares the paths that crossed each of the window's places at its start with those that do now. We had feared that every window would alarm, since everyday changes take some paths off a busy router. So:

| A path that has left | Is |
|---|---|
| In one of the window's events | Judged with that event, as before |
| For its old or new route in an event from before the window | Not the work's |
| Over a minute after the end | Not the work's |
| By a way that rejoins its route within four hops | Not back |
| By a wholly other route | Not back, if at most 500 paths crossed the place or one in twenty has left. Otherwise it is presumed, and the notice says why |

Those numbers are by judgement. No real network's everyday changes were measured.

**Tests.** `TestAWindowCountsTheFewPathsThatItLeavesOnADetour`, and such paths in the 300 stories of `TestNoStoryEndsInAnAllClearWithoutProof`.

**Cost.** Two listings for each place, at each count. The past is read from disk, so a cluster of over 100,000 paths compares a sample of about that many. It can then pass a few over, and says "presumed back" in place of "every path is back".
An exact answer there needs the shards to index which paths have left a hop.
