# A window missed the event that took every path off its hop

**Found by.** An independent model testing the clients and connectors.

**How it showed.** In 2 of 4 runs a detour of six hops paged, and the window ended with "after 0 events: every path is back".

**Cause.** A window went by the cause and five suspects. In a long detour it is chance whether its hop is one.

**Fix.** It also covers an event if three in four of its paths left or took its hops or ASes. Behind a break only the first hop counts, or work on any router further on would excuse an outage.

**Test.** `TestAWindowCoversTheEventWhosePathsLeftItsHop`.

**Cost.** While a window is open, about 64 paths of each event that it does not otherwise cover are read every 10 s. A failure elsewhere whose detour skips the hop is covered too.

**Attempts that failed.** None.
