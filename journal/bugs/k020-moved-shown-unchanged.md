# Moved paths were shown as `unchanged`

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** 19 of 2 million in one simulated event.

**Cause.** One probe, sent before routers had converged, was enough.

**Fix.** `unchanged` needs a full trace, 40 s or more into the event.

**Test.** `TestAStayFromBeforeRoutersConvergedIsNotShownAsVerified`, `TestALateAndFullTraceVerifiesAStay`.

**Cost.** Few paths have that state. The rest are `inferred_unchanged`.

**Attempts that failed.** None is on record.
