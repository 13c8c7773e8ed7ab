# Four seeds of the cluster's simulation failed by its own faults

**Found by.** 10,000 seeds at commit 89aeef8.

**A path stayed `budget`** (`newcomers` 3727, 7643 and 9048). We first suspected the sweep. But each event began at 10m50s, and the path's trace was dated at about 1m.
All three had six servers with three replicas, and a wall clock ten minutes ahead. Simulated servers took the time only from their own logs, so shards with no server in common stayed ten minutes apart,
and one of them refused every trace as older than the event. Real servers send their reading of the cluster's clock with each report, and follow no lone wall clock. The simulated ones now do the first.
They still start from their own wall clocks, which is harsher than the product.

Can a trace be that much older than its event with right clocks? A prober that is cut off does hold such traces. `TestAPathWhoseTraceIsOlderThanItsEventDoesNotWaitForEver` plays that with 40 s, and passed unchanged.

**An event closed as undone while the link was down** (`product` 1795). The first failure was never shown: it lasted 12 s, amid a dozen elections and a step of the clock. Its repair became the event (`repair-shown-as-event`), and the second failure truly undid that.
The check took every event for a failure. It now asks whether the link is as the event says, and so also catches a repair that is closed while the link is up.

**Tests.** `TestServersThatShareNoShardShareTheClock`, `TestARoundLastsWhileTheLinkIsAsItSays`.
