# The repair of a settled failure was kept open as a failure

**Found by** an independent model, testing the operator's tools.

**How it showed.** Release 0.3.0 settled a reroute after 30 minutes. It was mended after the upgrade. An hour later the link failed again, and nothing was sent.
Without the upgrade that failure paged. A failure that this release settles after a day had the same sequel.

**Cause.** The repair empties the detour, so it looks like that link's failure, and was [kept open for a day](long-failure-forgets-home.md) with the detour as home. The real failure was its undo.

**Fix.** The pool recalls the events that settled by age in the last week. If an event's first change retraces that of one of those, neither route is known to be home, and it settles after 30 minutes. Nothing new is logged.
A settled event that took paths off several links may have been a new link, whose loss is a failure, so it counts only if it lasted a day, cut paths off, or was surely a router's.

**Tried.** Taking the events of such a chain for failure and repair in turn passed the tester's case. But a planned move also settles, and one wrong turn inverts all the later ones, each for a day.
Recalling 30 days failed the test that what a pool holds levels off.

**Weighed.** Settling the repair at once would mark it as an echo, and the shards would take its untraced paths to be on their stored routes, which are the detours.
Not showing it would hide the failure of a link that planned work had moved the paths to.

**Test.** `TestTheRepairOfASettledFailureSettlesSoTheNextIsAnEvent`.

**Cost.** A new catalog leader reads through the archive of events, one batch of a few milliseconds for each decision.

**Left then, and [mended since](../homes.md).** A failure within 30 minutes of the repair was its undo, as in 0.3.0. If the repair comes after a week, it still is, for a day. [Several detours](settled-failure-several-detours.md) needed a further fix.
The link's later failures settle after 30 minutes too, until a week has passed without one that long.
