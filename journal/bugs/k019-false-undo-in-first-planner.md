# Lasting failures closed as undone

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** Paths that moved from A to B to C closed the first event as `undone`.

**Cause.** The first planner took leaving the detour for a return.

**Fix.** It has been [replaced](../beliefs-and-causes.md): an event is undone when a panel of its paths finds the old hop. **Still open:** a lasting failure that shares
an event with a flap.

**Test.** `TestFailureOnTheDetourIsASecondEvent`, `TestALinkThatFailsForGoodBesideAFlapIsNotUndoneWithIt`.

**Cost.** More false events, and a worse showing in a storm: see the benchmarks.

**Attempts that failed.** None is on record.
