# IPv6 was inferred from IPv4's topology

**Found by** a tester, a model.

**How it showed.** `route` was sure of a router that IPv6 never crossed, and a core with only IPv6 was refused.

**Cause.** Links of IPv6's own topology (RFC 5120) were dropped.

**Fix.** A link has a lane for each topology that it is in. See [the design](../areas-and-topologies.md).

**Test.** `TestRealDumpsGiveTheWaysThatTheirRoutersTook`, `TestInferredHopsAreThoseOfTheKernelsRoutes`.
