# A reroute through a mended hole made no event

**Found by** a model, from a path in a simulated run whose detour had been filed as its return from an earlier outage.

**How it showed.** In a story, a hole was mended, and 30 s later a link's paths were sent through it. There was no event at all.

**Cause.** Any move onto an undone event's site was a return, for 40 s in the shards and three minutes in the pool, unless the path had not changed since before that event.

**Fix.** An outage leaves no detours. A path that already got through, and goes to hops that it never had, has nothing to return from.

**Test.** `TestARerouteThroughAMendedHoleIsNoReturnFromIt`. It costs no probes.
