# A link that failed again, after its detour had failed once, was missed

**Found by.** An independent model checking a record of clients' calls against the promises, with no faults in the cluster.

**How it showed.** Paths took a detour, then a second one, and went home. A minute later the link failed again over 4 s. Its 240 IPv6 paths of 480 were in no event.
In virtual time all were missed on some seeds.

**Cause.** Taking the first detour again looks like the return from the second event. The exception for that knew only the sites of the first event's latest round, and only
those at which no path had stayed in the roll call. A slow failure has stays, and its new round starts with one site. A shard also took a path that was still stored on the
second detour for a return to the first, though both events were over.

**Fix.** The exception holds for every wide site and for the leads of earlier rounds, and a later round takes those in whatever their size. A route between two events that are both over is no home.

**Test.** `TestALinkThatFailsAgainSlowlyAfterItsDetourHadFailedIsReportedWhole`.

**Cost.** Nothing.

**Attempts that failed.** None.
