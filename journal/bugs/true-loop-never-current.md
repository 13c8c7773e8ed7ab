# A true route that looped or was refused was never current

**Found by.** An independent model, with the cases `loop` and `router_refuses` of its mock network. Release 0.1.0 passed them.

**How it showed.** A router refused 180 paths for minutes. Each had been traced many times to the same end, and all were `suspected`.

**Cause.** A loop or refusal may be what a trace met while routers converged. The shard held that against every such route of an event, however long it had lasted.

**Fix.** It no longer does once a second trace has found the same route 40 s into the event, or 40 s after a change that came later than that. Routes that are not yet current are traced first. The change must be an open event's, since nothing would look for the repair otherwise.

**Test.** `TestALoopOrRefusalIsCurrentOnceItHasOutlastedConvergence`.

**Cost.** Nothing that is stored changes. Like a detour, such a route stays current for the seconds until its repair is seen. In a large event the second traces come later, and so routes become current later.

**Attempts that failed.** The first went by the time of the route's leg, which every trace renews, so no route ever became old enough. The second wanted 40 s between each path's own traces. With 16 shards the hop cap allows so few that 84 of 180 routes were not current after 90 s.

**The second fix.** The two cases want all 180 routes current at once within 90 s, and still failed: 174 were for the loop, and 118 for the refusal. We had blamed the hop cap.
But a vantage point made two such traces a second where the cap allowed eleven. They were chores, and a chore that finds its router booked is dropped until the next list. They now wait in a line of their own, from 40 s into the event.
Routes also lapsed at each further trace, which carried the first hops over. A trace of a current route now asks those too, as checks would have done just afterwards.

`TestLoopsAndRefusalsAreCurrentWithinAMinuteAndStaySo` shows it, and both cases pass. The line is for vantage points with up to twice their budget in broken routes. Beyond that the budget is the limit, and the chores go on as before.
