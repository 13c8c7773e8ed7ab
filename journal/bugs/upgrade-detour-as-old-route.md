# After an upgrade from 0.1.0, an undone detour was the next round's old route

**Found by** a tester of recovery.

**Cause.** Format 1 kept no courses. So for a path that was still stored on the detour, that was the only route in memory when the link failed again.

**Fix.** Applying an entry may not read the history, but a reader may. For a later round of an event that format 1 had seen, `EventPaths` finds that event's steps there, and predicts the route before them.

**Test.** `TestADetourThatFormat1SawUndoneIsNoOldRoute`.

**Cost.** One read of the history for each page of such a round's paths.
