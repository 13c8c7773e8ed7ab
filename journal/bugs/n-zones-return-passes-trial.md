# Under `--strategy zones`, returning paths made a new event

**Found by.** CI: a fix to discovery shifted a seeded run into it.

**How it showed.** Just after an undo, an event opened that went from the detour to the normal route, and never closed. It also showed on 1 seed in 12 before that fix.

**Cause.** A stale import that had the detour's hop started a trial while the event was still open. The event's own paths, on their way back, were its siblings and passed
it.

**Fix.** A trial whose zone reverses an event's is dismissed.

**Test.** `TestEachMethodFindsMoreOfAFailureThanTheOneBeforeIt`. It is unchanged.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
