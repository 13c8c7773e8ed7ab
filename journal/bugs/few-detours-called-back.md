# A window misses a few paths that stay on a detour

**Found by.** A model, while it made ["back" need proof](../proof-of-return.md).

**How it shows.** Work takes three paths off the window's hop, and they stay away. That makes no event. The window ends with no path away, presumed or in doubt.

**Cause.** `maintenance.survey` adds to a window's events the paths that are cut off, unwatched or lost, and none that were only rerouted. Comparing all that crossed the hop at the start with those that do now was not built: everyday changes take some paths off a busy router, so every window would alarm.

**Test.** `TestAWindowCountsTheFewPathsThatItLeavesOnADetour` is expected to fail.
