# A gap in the watching began up to 5 s late

**Found by.** A recorded run with faults, judged against the wire: one gap began at 35.2 s, though the prober had sent nothing since 30.4 s.

**Cause.** A prober says that it is idle only after 5 s without a probe, and until then its calls count as watching. The idle report dates its gap 5 s back.
But if the calls ceased just before that report, as when orders stop and then the servers or the prober do, the gap began at the last call.
That run's record was not kept, so the cause is inferred from the code and from the 4.8 s. A unit test gives the same shape.

**Fix.** A call says how long the prober has been quiet, once that is over a second. It is logged from cluster version 3, and the next gap begins that much earlier.
A gap can still begin up to a second late.

**Not chosen.** Dating the whole call back to the last probe needs no new field in the log. But the same time decides whether a vantage point is online,
so one that waits for orders through an election would have had its traces refused.

**Tests.** `TestAGapBeginsAtTheLastProbeAndNotTheLastCall`, `TestAProberSaysHowLongItHasBeenQuiet`.
