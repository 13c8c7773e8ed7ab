# An outage that came with or soon after an undo was missed

**Found by.** An independent model testing the fixes to events.

**How it showed.** A repaired router that refused all 180 paths 5 to 120 s later made no event. A refusal that came with the undo left out half its paths, an added hop
made no event, and a detour that passed to another vantage point ended in no open event.

**Cause.** A change was taken for an undo's echo by its time and its hops, without asking whether it led back.

- A refusing router answers twice, so the route seemed to join the hop that the event had left.
- A return's own zones were dropped if the route was broken, or only gained hops.
- Any event that formed within 35 s of an undo, on the same origins and under twice the size, was dropped. Its paths had true routes by then, and never differed again.
- One that waited for an undo which never became whole was given up.
- A new leader forgot the route from before if the path had an undecided change, or if the tree had been rebuilt on the detour.
- A trace of a path that was cut short expected nothing beyond the cut, so a black hole there ended it in a `gap`, which passed for the old route.

**Fix.** A change that breaks a route reverses nothing, and neither does a hop that both routes cross. A sighting says whether its path left the route from before the
other event. Such an event waits for the undo, for 25 s at most, and is then dropped only if its paths come back. Its site is dated back to take in the changes that waited.
A site also takes the paths that an earlier event at the same cell took within 12 s of its first sign. A new leader recalls both kinds of path, and a trace of a cut path expects its route from before.

**Test.** `TestALastingFaultBesideAnUndoIsReportedWhole`, `TestAFailureThatPassesToAnotherVantagePointStaysReported`,
`TestAFaultThatComesWithAnUndoOutlivesAnElection`, `TestABlackHoleBehindACutIsFoundWhenTheCutEnds`.

**Cost.** Such an outage is shown 12 to 25 s later than others. A sighting has two more fields, which an older pool ignores. A path that an event has cut short is traced whole, never remapped.

**What remains.** A first event that is under a minute old may take all the second vantage point's paths. Both are then one open event, and the returned routes are not
current until it closes. A path that went straight from the detour to the outage has the detour as its old route.

**Attempts that failed.** Taking over only the paths of the last 3 s left up to a quarter behind.
