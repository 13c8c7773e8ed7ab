# After 30 minutes a repair paged, and the next failure was the all-clear

**Found by** an independent model, testing the running cluster.

**How it showed.** A link was down for 32 minutes. Its repair opened an event and paged. Its next failure closed that alert as "undone", with 400 paths on the detour and nothing firing.
And a black hole of 40,000 paths, mostly inferred, paged again as a new event 3 s after it settled.

**Cause.** Only an open event knows which routes are home, and which of its paths are yet to be traced. Settling at 30 minutes ended the paging and forgot both.

**Fix.** The two are apart. A failure stays open for a day (`event.HomeKeptFor`), and its paths are asked a quarter as often after 30 minutes.
Alerts end by age, in `alert.Lasted`. Background changes settle as before, and so does a new link that plainly drew paths from several others, since losing that is a failure.
A state "settled but remembered" was weighed: the shard drops a closed round's old routes, and some fifty places in the planner ask whether an event is over.

**Tests.** `TestALongFailureIsUndoneByItsRepairAndTheNextIsItsNextRound`, `TestALongOutageWhosePathsWereNeverTracedStaysOneEvent` and `TestAFailureThatStaysOpenPagesOnceForEachRound`.
Two older tests wanted `settled` at 30 minutes, and now want it after a day.

**Cost.** An open event's memory is held 48 times as long, which has not been measured at full size. A failure of over a day still has the bug, [for 30 minutes after its repair](settled-failure-inverted.md).
A planned move that empties one link for good looks like that link's failure. If it falls back within the day, that is an undo, and does not page.
