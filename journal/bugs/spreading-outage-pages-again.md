# An outage that spread paged twice

**Found by** the incident `filter-spreads`, on FRR routers.

**How it showed.** A filter on a border router took the customer, and a minute later the peering. Two alerts opened, in 3 runs of 3.

**Cause.** The later paths make an event of their own, and alerts knew one outage in two events only by the paths that both had.

**Fix.** If most of an event's dark paths vanish after a hop at which a firing alert's do, its alert is a part of that one (`alert/spread.go`).
It runs its usual course, but is not listed or sent. The first is updated at once, names it, and stays open until both are over.
A part pages after all if it matches a further rule, comes to break elsewhere, or loses the first. Refusals and loops never join: two customers whose ports fail are refused by the same routers.

**Options judged by reading.** Merging the events would have to reach over hours, and gives up each one's own start and end. Merely skipping the second event lets the alert close with its paths dark.

**What failed.** Going by traced paths alone passed 2 runs of 3. In the third, probably, most of the first traces were of IPv6, which the first event lacked. With predicted routes too, it passed 5 of 5.
Going only by where the first alert's paths vanish now took a new hole in the core, which hid a customer's own, for its spreading. They must have vanished there when it paged, too.

**Test.** `TestAnOutageThatSpreadsAtOneRouterPagesOnceAndEndsWithItsLastPart`, with two guards beside it, and the incident.

**Cost.** It begins at cluster version 2. Two links that fail silently behind one router look the same as a filter, so the second is an update and no new page, unless it has a rule of its own.
