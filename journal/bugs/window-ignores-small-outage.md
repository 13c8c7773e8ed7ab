# A window gave the all-clear while its router refused three paths

**Found by.** A tester, a model.

**How it showed.** Three paths make no event. `paths --unreachable` listed them, and the window ended with "every path is back". Two more testers got the same from a reroute that traces could not place at the window's link, and that was therefore not tagged.

**Cause.** The count read only the window's events and unwatched paths.

**Fix.** It also reads the paths that are cut off, and the events that the window does not cover. A path counts if it lost one of the window's hops, or ends at its router. See [the rule](../proof-of-return.md).

**Test.** `TestNoStoryEndsInAnAllClearWithoutProof`.
