# Probes that were never sent were stored as a black hole

**Found by** an independent model testing the prober.

**How it showed.** A dual-stack prober restarted with no IPv6 source. With no IPv6 packet sent, 60 of 60 paths went `dark`, and an event blamed the first router.

**Cause.** A packet with no source address was counted as sent and unanswered. Where the host refused one destination's packets, that was on purpose taken for a black hole too.

**Fix.** An order with any unsent packet measures nothing. If none of its packets left, its result says only that. The shard keeps the route
and suspects it until it is traced again, since the vantage point is still heard, and silence alone would leave the route current for ever.
The planner treats the order as lost, and waits ever longer before it tries again.

**Tests.** `TestProbesThatNeverLeftAreNoEvidence` and `TestARouteWhoseProbesCannotBeSentStaysButIsNotCurrent`.
`TestOneRefusedDestinationDoesNotBlindTheProber` had asked for the black hole, and now asks that there be none.

**Cost.** One more field in a result. A destination that the prober's own host refuses no longer shows as `dark`. A prober of 0.1.0 has the old fault.
