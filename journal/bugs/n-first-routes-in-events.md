# Routes that were discovered during events gave wrong answers

**Found by.** An independent model testing a flap during discovery, in the simulator.

**How it showed.** With `start: {routes: none}`, [`flap.yaml`](../second-look/flap.yaml) gave `wrong_current` on 4 seeds in 70 and `false_unchanged` on 2.

**Cause.** Four, each from taking a first route for the one that the path usually has.

- A path that was discovered on a detour and traced there again became `unchanged`.
- So did one whose detour showed only as a hop where it had had silence.
- A path that was discovered on a detour was proven `changed` by a check of its return. The undo spared it as if the detour were known.
- A first route that was refused while routers converged was current at once.

**Fix.** `unchanged` needs no silence to have been filled, and a route from before the round: the trace before is that old, or the vantage point has had no first route since.
Where there were first routes, an undo spares only a path that was traced changing. The end of a first route that loops or is refused is in question until it is heard again.

**Test.** Those in `firstroute_test.go`.

**Cost.** Fewer paths become `unchanged`. One more probe for a first route that is broken. A checkpoint gains a time for each vantage point, within format 2.

**Attempts that failed.** Sparing only such paths everywhere took probes from a flap's next round: `false_undone` rose from 2 seeds in 200 to 5.
The scenario still gives `wrong_current` on 2 seeds in 60, of causes that were not traced. Two others now have `false_verified`, which comes and goes with the random draws.
