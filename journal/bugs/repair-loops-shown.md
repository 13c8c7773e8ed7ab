# The loops that a repair begins with were shown as an outage

**Found by** an independent model, with a stricter scorer.

**How it showed.** Some 5 s after a peering was mended, a new event opened with hundreds of unreachable paths, and settled 10 to 20 s later. That was 6 of 16 repairs shown as events in 24 drawn runs.

**Cause.** Routers that converge slowly loop first, and bring no path home for several seconds. An event on another's detour waited only 3 s for a sign of that one's undo.

**Fix.** If over a quarter of its traces loop, it waits 20 s. It may also be up to three times the other's size, since a roll call counts traced paths twice.

**Tests.** `TestTheLoopsThatARepairBeginsWithAreNoEvent`, and `TestALoopOnADetourIsShownIfItLasts` as its guard.

**Cost.** A lasting loop on another event's detour pages 17 s later. [Figures, and what failed](../undo-and-repair.md).
