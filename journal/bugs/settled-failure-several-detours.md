# A settled failure with several detours recurred, and most of its paths went unreported

**Found by** an independent model, testing [the fix for one detour](settled-failure-inverted.md).

**How it showed.** A failure with five detours settled after a day. Its repair made five events, and only one of those settled after 30 minutes.
The next failure, 40 minutes on, undid the other four. It reported 17 to 20 of its 100 paths, and a rule on 50 never paged.

**Cause.** The way back was known by comparing two examples, and an example shows one detour.

**Fix.** An event is also a way back if its example joins any hop that the settled one had left, from wherever. That holds until one such event has settled, since the link is then known to be mended.

**Tried.** Counting only the events that began within a minute of one whose example matched. Where the matching detour had joined an event with another example, none did.

**Tests.** `TestEveryPartOfTheRepairOfAFailureWithSeveralDetoursSettles` failed on 20 seeds of 20, and now passes on all. `TestAnotherLinksFailureOntoAMendedOneStaysOpen` guards the limit.

**Cost.** Another link's failure passes for the way back if it is the first, within a week, to push paths onto a hop that a settled event had left. It pages as before, but settles after 30 minutes and not a day.
So if it lasts longer, `relapse-after-settling` applies to it. A detour that is mended over 30 minutes after the others can still be kept open as a failure.
