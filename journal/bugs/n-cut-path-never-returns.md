# A repaired path stayed stored as refused

**Found by.** A model running the checks of alerts after other fixes. No release had it.

**How it showed.** 300 paths were refused at their second hop and then repaired. 100 s later up to 239 were still stored as refused and in doubt, and their alert fired on.

**Cause.** Since [n-outage-beside-undo](n-outage-beside-undo.md), a trace of a cut path expects its route from before. The prober carried that route's first hops
from other paths, also behind the cut. The stored route lacks those, so each trace was set aside, and the next did the same.

**Fix.** Such a trace must ask every hop from where the two routes part.

**Test.** `TestATraceOfACutPathAsksEveryHopFromTheCutOn`.

**Cost.** A few more probes for each such trace, if the cut is near the vantage point.

**Attempts that failed.** None.
