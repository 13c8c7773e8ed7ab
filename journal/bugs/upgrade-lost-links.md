# An upgrade made links read as lost, and servers infer different ways

**Found by** a tester, a model, before the change that caused it was released.

**How it showed.** One joined dump, loaded before and after an upgrade from 0.5.0, lost 4 of 8 links and opened two events that nothing would end. A LAN with two DISs did the like.
During the upgrade, two servers had an IPv6 path cross p1 and the third p2. A link in a second area, loaded by this release and then by 0.5.0, opened an event too.

**Cause.** [Lanes](../areas-and-topologies.md) were stored with no gate, since 0.5.0 passes over them. But that release also reads other links from the same dump, and any link that the next topology lacks is a fault.

**Fix.** Until cluster version 4, a topology is stored as 0.5.0 reads it. When a dump with lanes follows one without, a link is lost only if the dump has none that it may be. The other way round, the last is flattened first.

**Wrong guess.** The first fix dropped only exact copies. That left false losses in 13 of the 48 recorded dumps, since 0.5.0 also mixed up the levels and areas of joined ones. Now there are none, in either order.

**Cost.** A dump that is loaded during the upgrade has no lanes until the next load. Until the first load after it, the failure of one of two parallel links with no addresses opens no event.
A LAN that has two DISs in BGP-LS just as this release takes the feed over is not covered.

**Test.** `TestNoLinkIsLostBecauseAnotherReleaseReadsTheDump`.
