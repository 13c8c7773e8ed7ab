# An event that was forming at an outage was never shown, and took its paths with it

**Found by.** An independent model testing the core under faults.

**How it showed.** A black hole began, and probing stopped for 38 s while its event was forming. Up to 80 of its 150 paths were then in no event that a client could see.

**Cause.** The pool gave a forming event 35 s by the clock, and a new pool counted from the event's first sign. The paths that it had taken had true routes, so no probe differed again.
The 30 minutes after which an event settles ended a forming one too.

**Fix.** Only time in which some of its paths can be measured counts. Each shard tells the pool of the forming events whose paths are all at vantage points that send no results.
An event settles only once it has been shown for three minutes.

**Test.** `TestAnEventThatIsFormingWhenProbingStopsIsShownAfterwards`, with outages and pauses of 38 s and 31 minutes.

**Cost.** A field in a shard's report to the pool. An event whose paths are all at an absent vantage point stays unshown until that returns or is removed.

**Attempts that failed.** None.
