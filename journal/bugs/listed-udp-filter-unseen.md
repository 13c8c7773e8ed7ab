# A watchlist row with UDP did not see a filter on its port

**Found by** a tester, a model.

**How it showed.** The last router began to drop UDP. The listed paths stayed `reached` and current.

**Cause.** A destination that ignores UDP is asked by ping and by SYN, since hosts ration their errors. That was done for a row's own packets too, and the answers vouched for them.

**Fix.** One function says whether other packets may stand in, and they may not for a port or a size. The tests for rations stay, and the pings become further datagrams.

**Test.** `TestOtherPacketsDoNotVouchForThoseThatAPathIsTrackedBy`.

**Cost.** A host that is out of replies to UDP for [some seconds](listed-udp-host-goes-dark.md), and that no other tracked address shows to be so, now goes dark on such a row.
