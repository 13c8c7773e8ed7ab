# A link's second failure was taken for an undo

**Found by.** An independent model testing release 0.1.0 as a network operator would use it.

**How it showed.** A destination was added while a link was down. The link returned and failed again, and all 200 changes had the fate `undo`, with no event.

**Cause.** The route tree was rebuilt during the failure, and the first planner took any move back onto the tree's route for a return.

**Fix.** It went with that planner. A return is now judged against the route that an event took the path off, which no rebuilding changes. A [later
find](n-detour-event-never-closes.md) showed the same way, for another cause.

**Test.** `TestALinkThatFailsAgainAfterTheTreesWereRebuiltOnItsDetourIsReportedAgain`.

**Cost.** Nothing.

**Attempts that failed.** None.
