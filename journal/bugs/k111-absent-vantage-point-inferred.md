# An absent vantage point's paths were all reported as moved

**Found by.** An independent model testing ordinary incidents.

**How it showed.** One prober was down, and another stopped crossing a hop that both shared. The 200 paths of the first were reported, with invented routes, and
stayed so in the record.

**Cause.** The hop was never heard again, so it looked failed, and the other vantage point's samples spoke for all.

**Fix.** No move is inferred at a vantage point until one of its own probes has met the event. [The same mistake](n-one-sided-outage-unshown.md) hid outages.

**Test.** `TestNoMoveIsInferredAtAVantagePointThatHasNotMetTheEvent`.

**Cost.** When a link has truly failed, the paths of a vantage point that was already offline are deferred, and counted as not found yet, where they used to be
reported.

**Attempts that failed.** None.
