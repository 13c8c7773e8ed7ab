# `Trace` answered with a route from before the call, or with hops that it only carried

**Found by** two independent models, one recording clients' requests and one testing the prober.

**How it showed.** With another trace of the path under way, 10 of 10 calls got a route that was gone before they were made. On paths with silent hops, 5 of 400 got a remap's carried hops.

**Cause.** `Trace` took any stored route whose time was after the call. That is the time of the last packet of any kind of trace.

**Fix.** The shard's leader follows the orders that it makes for requests (`lead/requests.go`). A call is answered only when such an order, made after the call, has had its result,
and that result is the stored route. If it was set aside or has been replaced, the path is traced again. Calls for one path share their orders. Order numbers
give the sequence, so no two clocks are compared, and it holds for probers of 0.1.0 too. A path whose probes cannot be sent gets `failed_precondition`.

**Tests.** `TestARequestIsAnsweredOnlyByATraceOrderedForOneAfterIt` and `TestARequestBeginsAgainUnderANewLeader`.

**Cost.** A call may wait for two traces, and asks the leader ten times a second meanwhile. Servers have one more call between them.
