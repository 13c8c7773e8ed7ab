# K53: an acknowledged write was applied again, over later ones

- **Found by** an independent model that checked a record of clients' calls under faults.
- **How it showed.** A leader was cut off for 14 s just before a `resume`. The cluster was then paused, and 25 s later resumed by itself. A removal of destinations did the same, and took new routes with it.
- **Cause.** A server gave up its call to the old leader and repeated it at the new one. TCP delivered the first copy once the cut healed, and that server, leading again, proposed it.
- **Fix.** The leader [calls the sender back](../write-order.md) before it proposes, and the sender says yes once, while it still waits. Changes of servers go the same way.
- **Tests.** `TestALateCopyOfAWriteIsNotApplied`, `TestAWriteIsOfferedAgainOnlyIfItCannotHaveBeenStored`.
- **Cost.** A round trip for each write that is passed on, and a new call in server protocol 2.
- **Failed attempts.** None.
