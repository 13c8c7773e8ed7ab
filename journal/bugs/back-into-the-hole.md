# Paths that went back into a black hole were blamed on their detour

**Found by** an independent model, on FRR routers.

**How it showed.** A peer dropped packets, its port was shut, and then opened too soon. The 480 dark paths became a new event at the healthy transit, and a rule on the peer never paged.

**Cause.** The change left only hops of the detour, so it was taken for the failure of those.

**Fix.** A path that leaves its detour for its old way, and breaks off where its open outage had cut it, is that outage's again. It counts against any younger event at the detour.

**Tests.** `TestPathsThatGoBackIntoAHoleAreNoFailureOfTheirDetour` and `TestAReturnIntoABlackHoleIsNotBlamedOnTheDetour`. On the routers the peer's rule now pages 37 s after the port is opened.
