# Abandoned traces and old hints held up all work on events

**Found by.** An independent model testing the product under stress.

**How it showed.** After 1,000 `Trace` calls at a vantage point with a budget of 100, most of which timed out, a failure made no event in 150 s. In 0.1.0 hints
did the same, and piled up without end while nobody probed.

**Cause.** Requests went to the head of the urgent queue, which has no bound, no expiry and no check for repeats, and a waiting call asks again every 6 s.
Triage's own probes joined its tail. The present planner had already given hints a bounded queue and a share.

**Fix.** Requests have a queue of their own, with each path once. One that has not been renewed for 8 s is dropped. They go first with two fifths of the budget,
and beyond that compete with the other work.

**Test.** `TestAFloodOfRequestsHoldsUpNoEventAndEndsWithItsCallers`. `TestABusySpeakersHintsHoldUpNoOthers` floods the hints.

**Cost.** A burst of requests is served oldest first, and more slowly during an event.

**Attempts that failed.** None.
