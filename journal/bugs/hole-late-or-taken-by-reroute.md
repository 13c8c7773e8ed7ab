# A black hole is shown late, or a reroute takes it

**Found by.** Testers, models, on real servers: at full size, and at 20 to 30 probes a second.

**How it showed.** A hole of 48,793 paths never had an event, and a de-peering reported its paths. Another was shown after 104 s. On a small budget that other work filled, one took 44 s.

**Cause and fix.** Its evidence waited behind reroutes' at seven steps, and six rules tied it to them. [The design](../holes-beside-reroutes.md) has each.

**Tests.** `TestANewBlackHoleAmidOtherWorkIsShownSoon`, `TestABlackHoleBesideARerouteIsShownSoonAndAsItself`, `TestARerouteThatBeginsInSilenceIsNoOutageOnceItHasADetour`, and `cause/hole_test.go`.
