# An import, or silence, was given as a path's proof

**Found by** an independent model on the running cluster (imports), and by the scorer (silence).

**How it showed.** 363 of 390 `changed` paths had an import's time as their proof. In 15% of drawn runs, paths were `changed` that had drawn no reply since the event began.
Others had never moved: a rationing router at the end of their route was silent once.

**Cause.** The shard took any leg of a path's course for a proof. The planner held back silent traces, but kept that in memory, and not every way to a proof passed it.

**Fix.** `ownProof` is the one gate, from cluster version 2. It moves a proof on to the first probe of the path's own that was answered, or refuses it.
A trace that only ends sooner counts if the destination used to answer and some hop still does, since no router's ration silences a destination.

**Tests.** `TestTheProofOfAnImportedMoveIsThePathsOwnProbe` and `TestSilenceThatRationsCanExplainIsNoProof`. An older test wanted `changed` on an import alone, and now wants `inferred_changed`.

**Cost.** In a black hole, paths to destinations that never answered stay `inferred_changed`. [The figures](../claims-and-evidence.md) have the rest.
