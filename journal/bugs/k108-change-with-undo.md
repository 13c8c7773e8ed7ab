# A lasting change that came with an undo got no event

**Found by.** An independent model testing release 0.1.0 as a network operator would use it.

**How it showed.** The change that restored a link also renumbered the next router. All 200 changes had the fate `undo`, and no event reported them.

**Cause.** Any trace that found a path back at an event's site was a return and nothing more, whatever else had changed.

**Fix.** If a returning path has also left hops that it had both before the event and on the detour, those zones go to triage as a change of their own. Their roll call
waits until the undo is over. A change that finds no event is put down to the undo, and is never served as the first event's new route.

**Test.** `TestALastingChangeThatComesWithAnUndoIsAnEvent`, `TestOnePathsChangeThatComesWithAnUndoIsNoPartOfTheEvent`.

**Cost.** Such a return waits up to 14 s for its fate.

**Attempts that failed.** A roll call at once asked the returned paths at their detour's TTLs, found that all had moved, and made an event of one path's change. A hop
that the detour had bypassed cannot be told from routers converging, so its change still passes for the undo.
