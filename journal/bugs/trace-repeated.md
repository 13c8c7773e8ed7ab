# A new leader measured an operator's trace again

**Found by.** A developer's model, while tracing [the same fault in alerts](alerts-traces-repeated-after-failover.md).

**How it showed.** A `trace` that was under way, or stored but not yet reported, when its shard changed leader was ordered again.

**Cause.** Only the old leader knew which order served the request. A stored route's time does not show that it was measured whole, or begun after the call.

**Fix.** The prober knows. With what it has in hand it now tells a new leader of its requests of the last 20 s, and how each ended.
The caller brings the lowest order that can answer it, so one of that leader's from there on does. The request waits up to 4 s for one that has no result yet, and only then begins again.
Orders that wait behind another trace of their path are now listed as in hand too.

**Test.** `TestAnOperatorsTraceIsNotRepeatedByANewLeader`, `TestANewLeaderHearsOfTheRequestsThatMayStillWait`.

**Cost.** One field in a prober's call after an election, which earlier servers ignore. With an earlier prober the trace still begins again.

**Attempts that failed.** None was built. Logging each trace's request would have changed the stored format for a fact that matters for seconds.
