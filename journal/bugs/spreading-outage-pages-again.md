# An outage that spread paged twice

**Found by** the incident `filter-spreads`, on FRR routers.

**How it showed.** A filter on a border router took the customer, and a minute later the peering. Two alerts opened, in 3 runs of 3.

**Cause.** The later paths make an event of their own, and alerts knew one outage in two events only by the paths that both had.

**Fix.** If most of an event's dark paths vanish on a link on which a firing alert's do, or after the same router once that passes nothing, its alert is a part of that one (`alert/spread.go`).
It runs its usual course, but is not listed or sent. The first is updated at once, names it, and stays open until both are over. If the first event ends first, the alert follows the other, and takes its own back if that comes again.
A part pages after all if it matches a further rule, comes to break elsewhere, or loses the first. Refusals and loops never join: two customers whose ports fail are refused by the same routers.

**Options judged by reading.** Merging the events would have to reach over hours, and gives up each one's own start and end. Merely skipping the second event lets the alert close with its paths dark.

**What failed.** Going by traced paths alone passed 2 runs of 3. In the third, probably, most of the first traces were of IPv6, which the first event lacked. With predicted routes too, it passed 5 of 5.
Going only by where the first alert's paths vanish now took a new hole in the core, which hid a customer's own, for its spreading. They must have vanished there when it paged, too.

An independent model then found two more missed pages on FRR routers. The last hop alone joined the null routes of two border routers behind one core router, so the lost hop now counts too.
And a part kept every rule of the alert from ending, so a customer who was mended and cut off again had no notice. It now holds only its own rules.
A part also paged when the router had a private address, or was entered by another port. A listed address is now one router at all sites, and a path on another way keeps its first lost hop.

**Test.** `TestAnOutageThatSpreadsAtOneRouterPagesOnceAndEndsWithItsLastPart`, with the guards beside it, and the incident.

**Cost.** It begins at cluster version 2. If all of a router's links fail silently, one after another, they look the same as a filter, so the last is an update and no new page, unless it has a rule of its own.
