# Paths whose detour had been imported were left out of the next round

**Found by.** An independent model testing the clients.

**How it showed.** 253 of 300 such paths stayed `inferred_unchanged` in the second failure, at a completeness of 1.

**Cause.** The planner learnt of a detour only from its probers' changes. It took the imported one for the path's usual route, which did not cross the site.

**Fix.** It asks the shard for the imports that left a site: when it gathers the site, when the round is undone, and when more are imported after that. A new leader is told of them too.

**Test.** `TestPathsThatAreStoredOnAnImportedDetourAreInTheNextRound`.

**Cost.** After an undo those paths are traced, like the others on its detours.

**Attempts that failed.** Looking only at paths whose stored route is an import missed those that a trace of ours had since confirmed on the detour.
