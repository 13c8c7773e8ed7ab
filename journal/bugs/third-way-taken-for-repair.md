# A third way through a site ended the event

**Found by** a model's story, which was the known issue `undone-by-another`.

**How it showed.** Paths left two hops, of which one had failed and the other became the site. A later change replaced the whole detour with a way through the site, and the event closed as `undone`.

**Cause.** A route through the site was a return unless it kept a hop of the detour.

**Fix.** Nor is it one while it avoids a hop that most of the paths left, and that answered before the event and not since. Hops of an earlier event's undone detour do not count, since no path will come back to those.

**Test.** `TestAThirdWayThroughASiteIsNoRepair`, on 30 seeds.

**Cost.** A repair that renumbers such a hop leaves the event open, as one that renumbered the site already did.

**After an election** the new leader has heard no hop from before. Counting hops that were never heard would let a stale import keep an event open, so [the site now lists those that were](undone-without-a-return.md).

**What failed.** An outage also closes if its paths get past the site and are dropped further on. Asking for a trace that gets through did not keep it open in a story, and was taken out: the first fault is then really mended.
