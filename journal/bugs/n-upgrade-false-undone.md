# An event that was open at the upgrade was undone while its paths were away

**Found by.** An independent model testing the operator's tools.

**How it showed.** Paths had gained a hop under release 0.1.0. Five seconds after the upgrade their event closed as `undone`, and their real return was a new event.

**Cause.** For a zone with no old hops, format 1's lead is the hop at which the routes join, and moved paths still cross it. It was taken for a hop that they leave.
And the ledger of format 1 gave the stored route, which is the detour, as the route before the event.

**Fix.** Such a lead becomes a site past the zone's branch, as the pool would make it. The earlier routes are read from the history, as for [late returns](n-late-return-false-event.md).

**Test.** `TestAnEventOfFormat1WhosePathsGainedAHopIsPlacedAtTheBranch`, `TestAPathOnADetourIsKnownWithItsEarlierRouteUntilItIsTracedBack`.

**Cost.** Nothing.

**Attempts that failed.** None. Only the event's example shows a lead to be of this kind.
