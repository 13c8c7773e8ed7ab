# Any lost route kept a window from saying "back"

**Found by** a tester, a model, on a real server, 2 runs of 2. It came with [the proof of return](../proof-of-return.md), and was never released.

**How it showed.** Nothing was done in a window on a core link. A distant address lost its route, and was refused two hops before that link. The window ended with "3 paths not known to be back".

**Cause.** A path counted if it no longer crossed the window's hop, and one that is cut off crosses no hop beyond its break.

**Fix.** A refusal for want of a route clears a link inside the own network, if that is not the next link and a sample shows other paths to get through it. The sample is one more read of about 256 paths for each count.

**What is left.** A lost route still counts for a border router, for a link to a neighbour, and if no networks are loaded: the work may have lost it. Leaving out all lost routes was rejected for that reason.

**Test.** `TestALostRouteIsNotTheWorkOfALinkThatStillPassesPaths`.
