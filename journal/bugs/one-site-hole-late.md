# A black hole for one site at a shared router paged late, or never

**Found by.** An independent model that tried to break the fixes of alerts. Release 0.3.0 has it too.

**How it showed.** A router dropped 150 of one site's 180 paths for 120 s, and passed the other site's. At a budget of 100 the page came after 65 s, after 68 s, and not at all. At 300 it took 25 s.

**Cause.** Roll calls choked on their own samples. A check was counted as one probe, and takes three in a black hole, so the 40% for urgent work was 120%. Samples came after their call had ended, and held up those of the next.
No probes were left for traces: one story had three in 45 s. Besides, a site that only one vantage point's own samples had shown was dropped as a stale import, since those were not counted.

**Fix.** Checks count at their recent cost, late samples are dropped, and those of the hop at the cut go first. The vantage point's own samples count against staleness. [The steps, with figures](../silent-samples.md).

**Test.** `TestAHoleForOneSiteAtASharedRouterIsShownWithinAMinute`.

**Cost.** A second call on a cut takes up to 14 samples at the vantage point that met it, and they go ahead of its panels' looks.

**Attempts that failed.** The first guess was the ruling `not_spreading`. That is only what a change is called when no event has come for it.
