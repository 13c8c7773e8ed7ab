# An outage of imported paths was never shown, for want of four traces

**Found by** an independent model, in a story and on drawn seed 100043.

**How it showed.** Sixty paths that an undo had left cut off got no event. A black hole of 4,536 paths was given up unshown.

**Cause.** An event whose first path was imported needs four traced changes that do not look stale. A path that an earlier event has traced, or has moved, gives none.

**Fix.** An outage is held only to the traces that it has.

**Test.** `TestALinkThatFailsWholeAgainBesideItsLeftoversIsReported`.

**Reroutes** of up to 3,600 paths were given up so too, in about one drawn run in ten, since their traces waited for routers that ration replies. After 10 s the panel now traces some itself. That has no test of its own; drawn seed 101143 showed it.
