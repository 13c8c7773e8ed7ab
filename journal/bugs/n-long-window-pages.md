# Work of over 30 minutes paged when it was undone

**Found by.** An independent model testing the clients and connectors.

**How it showed.** The return of the paths paged inside the window. In a second form it was covered, but paged 15 s after the end, beside "every path is back".

**Cause.** Once a detour has settled, the way back is an event of its own. Its suspects were the detour's hops, and it could stay open for longer than the window.

**Fix.** A window covers the event whose paths take its hops (see [n-window-misses-its-hop](n-window-misses-its-hop.md)). Once one of its events has settled, a later one stays excused after the end if every path is back, but for paths that it leaves unreachable.

**Test.** `TestTheWayBackFromLongWorkWakesNoOne`, `TestAWindowCoversTheEventWhosePathsLeftItsHop`. The case takes 35 minutes on real servers, and was not run again there.

**Cost.** Such an event waits for the window's first count, a minute at most. If it then grows by other rerouted paths, they raise no alert.

**Attempts that failed.** None.
