# A black hole that healed onto a detour stayed open, and showed its paths as dark

**Found by** an independent model testing ordinary incidents on a mock network. Release 0.1.0 got that case right.

**How it showed.** After 8 s of silence the paths took a detour. In two runs of three the event was still open two minutes later,
with a measured `dark` new route for paths that had been traced to their destinations. The detour was a second event, or none.
Refusals and lasting loops could end likewise.

**Cause.** A route that is cut short has left every later hop, so any of those could become the site. A detour comes back to it at another TTL.
The panel asked at the old TTL and found the paths away, while a trace found them at the site and was ruled a plain return.

**Fix.**

- A later hop must explain twice as much as the first lost one to be the site, as it already had to after a refusal,
  and now also where the paths go to one origin. The detour is then the event's own.
- Where a later hop is the site all the same, a look that gets any other reply is followed by a trace. A path that passes its sites is back, so the event closes.
  Its detour is a change of its own, which the cut may neither claim nor take for its echo.
- A path that an event has cut short or looped stays that event's when it gets through off the site, however late.
- A trace that is under way as the cut ends has silence in place of the detour, and passes for a return. When a later one fills that in, it is the event's new route.

**Test.** `TestCutIsPlacedAtTheFirstLostHopUnlessALaterOneExplainsFarMore` and `TestCutThatHealsOntoADetourIsNoLongerShown`.

**Cost.** A few traces a second while a cut is ending. No change of format or protocol.

**What failed.** The first step alone left every case in which several links lead to the site. Closing the event alone lost the detour.

**What is left.** If the detour becomes a second event, a path whose trace had that silence may be missing from it,
and some of its paths have the broken route as their old one.

On seeds 1 to 160 of [n-healed-black-hole.yaml](n-healed-black-hole.yaml), five runs broke a promise before the fix, each with one `false_undone`.
Five do after it: three with one `false_undone`, and two with one `wrong_current`. The `wrong_current` had [a cause of its own](n-move-between-sites.md).
