# A repaired link stayed degraded if its probes came by a new way

**Found by.** A tester, a model.

**How it showed.** After a reroute or a new vantage point, a link that was back at 6 ms fired on.

**Cause.** No usual round trip is learnt across a slow link, so a new way had nothing to be compared with.

**Fix.** A link whose far end answers within 10 ms of the router before it cannot be slow, so ways across it are learnt. Comparing the far end with its old mean was not built: a nearer vantage point would clear a link that is still slow.

**Test.** `TestASlowLinkEndsByItsRepairThoughItsWaysAreNew`.

**Cost.** A link that takes over 10 ms when it is well still fires for six hours in that case. It would need each link's own usual time to be stored.
