# A late contradiction raised no doubt

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A result that arrived 3 s behind a later trace was ignored, even at a hop that the trace had only carried.

**Cause.** The result was held against the trace's time, and not against what it had measured.

**Fix.** A late fact is held against the replies of the last 8 s, and raises a doubt if none lifts it. See [Facts](../facts.md).

**Test.** `TestALateContradictionCountsAtAHopThatTheTraceOnlyCarried`.

**Cost.** 8 s of replies in memory for each vantage point, and now and then a needless probe.

**Attempts that failed.** Searching the replies from end to end cost 100 µs a change.
