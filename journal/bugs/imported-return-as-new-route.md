# An imported return was given as the new route of a detour's failure

**Found by** an independent model, which imported true routes all through a run with faults. It showed in one of 2,508 event routes at `164734bd`. One of 3,337 at `a28d8692` was probably the same.

**How it showed.** A link failed at 62 s, its detour failed at 83 s, and both were mended at 104 s. The second event gave one path the first detour as its old route, which is right.
But its new route was the path's home, dated 114 s. That looks like old and new reversed.

**Cause.** The record was not kept, and one more run did not repeat it. A story gives the same answer, so this is the likely cause.
`newLeg` passes over a traced route from before the earlier event, until triage gives it to the round (`mayBeReturn`). An import has no triage, and `importsMove` takes any that leaves the round's sites. Home does.

**Test.** `TestAnImportedReturnIsNotTheNewRouteOfADetoursFailure`.

**Fix.** From cluster version 4, `importsReturn` passes over such an import too. [The first patch](imported-return-as-new-route.patch) missed a first detour that was itself imported, so this also goes back over imported legs.

**What it costs.** If a path truly went home when its detour failed, and an import was the first to show that, its new route in the second event is predicted and not measured.
