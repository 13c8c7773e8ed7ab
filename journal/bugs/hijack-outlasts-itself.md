# A hijack, leak or black hole route kept its origin after it had ended

**Found by.** An independent model that tested syncs, in four forms. The first came with the fix that lets a withdrawn prefix keep its AS.

**How it showed.**
- After a stranger's /24 inside the operator's /20 was withdrawn, the operator's routers stayed in that AS for a day.
- An ended /32 black hole route left a destination in the operator's AS.
- A customer got its space back at once, but not if the sync had tracked the hijacked part itself.
- Own space that had been loaded, and was leaked for one sync, stayed the stranger's for good.

**Cause.** Two places kept a withdrawn prefix's AS, and only one had an exception, for customers alone. And the table overwrote what had been loaded.

**Fix.** `heir` decides for both places, by who has the better claim: a customer, the operator, a stranger, and last an own route that is too long to announce. A stranger's route no longer replaces loaded own space.

**Tests.** `TestOwnSpaceComesBackAtOnceFromAnotherNetwork`, `TestAnEndedBlackHoleRouteLeavesNoOrigin`, `TestAStrangerDoesNotTakeOwnSpaceThatWasLoaded`.

**Cost.** A customer who is missing from the table of networks, and announces a part of the operator's space, has that taken for the operator's during an outage. One more lookup for each withdrawn prefix.

**What failed.** A second model broke the first form twice. A customer's leak that had ended still inherited a stranger's outage, so only announced prefixes now inherit.
And a leak of a part of loaded space stayed for good, so `intrudes` keeps that out too (`TestAnEndedLeakInheritsNothing`, `TestALeakInsideLoadedSpaceLeavesNoOrigin`).
