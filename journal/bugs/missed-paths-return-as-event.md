# Paths that an event had missed made an event of their return

**Found by** an independent model, with a stricter scorer.

**How it showed.** Up to minutes after a repair, a small event opened and never closed. Its paths had gone back to their first routes.

**Cause.** No event finds all its paths. The moves of the rest pass for corrections or lone changes, and a return was known as such only within a minute of the move.

**Fix.** A change back to a path's first route is a return, if the path left that during an event which has been undone, and which moved its origin or left one of its hops. A site that is found by other paths still takes it.

**Test.** `TestPathsThatAnEventMissedMakeNoEventWhenTheyReturn`, which also has them fail again.

**Cost.** An import that was stale, and was corrected during such an event, cannot be the first witness of a failure onto that same route for six minutes after the undo. [Figures](../undo-and-repair.md).

**Paths that share nothing with their event** came back as one too, in 7 of 26 cases that were read later. Most had been in a forming event that was dropped, since their imports looked stale.
The pool now founds no event on under 100 paths that go back to hops of their first routes, if they left those during an event ten times their number which has just ended. `TestMissedPathsThatShareNothingWithTheirEventMakeNoEventEither` shows it.
The cost is that so small a link's failure goes unshown then, if it sends its paths to just those hops. An outage is always shown.
