# An event that only put a hop into routes was not undone when the hop went

**Found by** an independent model testing ordinary incidents on real servers and probers.

**How it showed.** `.10 .20` became `.10 .25 .20`, and back. The event stayed open with all 180 paths on their old routes. Or it closed, and they stayed `suspected`.
It failed 1 run of 11 on the build before the fix.

**Cause.** Such an event's site is either the hop after the new one or the way on from the hop before, as the roll call falls. In the second case both routes cross the site's hop, which misled two places.

- For a path that had been traced back, the panel took the old route from the tree. If that had been rebuilt during the event, it held the detour, so every return read as "still away".
- The shard holds a route not current if it avoids the site of an undone incident. The way back from the detour also leaves the way on from that hop, so it counted, for 35 minutes.

**Fix.** The panel asks the shard for the route from before the round. A return from an event's detour to the route before it no longer counts as leaving such a site.

**Test.** `TestAnEventPastAHopIsUndoneAndItsRoutesBecomeCurrent`, which fails without either half.

**Cost.** Nothing.

**What failed.** A test in which only one link's paths gained the hop. It mostly got the other site, and showed the bug on 1 seed of 15.
