# A request was ordered again while its trace was in hand

**Found by.** A developer, a model, with `changewatch bench` on [`faults.yaml`](../moving-messages/faults.yaml) and four shards. One run of three had `reissued_probes` of 1.

**How it showed.** Two traces for one undo began 2 s apart in one term, just after the catalog's leader was cut off one way. The second was ordered while the first was in hand.

**Cause.** The leader took an order for dead 6 s after it was made, since a prober drops one that has waited so long. But one that began in time runs on, and a result can wait in the spool.
The prober held the second trace back until the first ended, and then sent it. If the first result came before the second order, that order went out anyway, marked as a hint's, which `bench` does not count.

That run's output was not kept. The test shows that this cause gives such a pair, and not that it gave that one.

**Fix.** In every call a prober names the requests that it has queued or under way. After the 6 s the leader waits for a call that leaves no result behind, and asks the planner again only if that names none of the path's orders.
A longer timer was not tried, since only the prober knows how long a trace takes, and a lost order would wait longer too.

**Tests.** `TestARequestIsNotOrderedAgainWhileItsOrderMayGiveAResult` had one repeat for a trace of 7 s, three for one of 18 s, and one for a result in the spool. A lost order is still made again, once.
`TestARequestIsNamedUntilItsResultIsSent` holds the prober to its part.

**Cost.** One field in the prober's call, which is empty unless it has requests. Servers of 0.5.0 ignore it. A prober of 0.5.0 names none, and so can still be given a repeat of a trace that runs long.

**With the fix,** one run of `faults.yaml` broke nothing. So did two of the three before it, so that proves little.
