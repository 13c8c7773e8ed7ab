# Paths that came back without the rest stay "not back"

**Found by.** An independent model testing alerts.

**How it shows.** Maintenance moves 500 paths, and 400 come back. The event stays open, and the window says that 500 did not come back.

**A wrong guess.** It looked like a regression, since it showed in 2 runs of 3, and in 0 of 2 with 1fb2b1e. Three more runs of each showed it once in each.
As a story in `internal/plan`, c1605ba and 1fb2b1e gave the same counts on each of 20 seeds:

| Seconds since the return | 15 | 30 | 60 | 90 | 120 |
|---|---|---|---|---|---|
| Seeds in which no path is back and current | 16 | 13 | 10 | 3 | 2 |

**Cause, as far as it is known.** The returns are traced, nearly all within 90 s, but none is current while the round is open, and until it closes only a current route counts as back.
It closes when three looks in four have found a path back for 12 s, which is a matter of luck when four in five are.

**Also seen.** On 4 seeds, two or three more events followed, where one would hold the 100 that stayed. On one, the event had a second round, though nothing more had failed.

**Fix.** Every trace of a returned path renewed its doubt. From cluster version 2, a second trace 3 s after the first lifts it. The story then passes on 20 seeds of 20.

**Cost.** In a flap whose lull is longer than that, and too short to close the round, such a route is current until a probe meets the next failure.

**Test.** `TestPathsThatReturnWithoutTheRestAreSeenBack`.
