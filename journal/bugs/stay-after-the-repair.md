# Moved paths were called unchanged on evidence from another time or place

**Found by** an independent model, testing the running cluster, and a story with more seeds.

**How it showed.** A prober that returned at the repair had 50 of 50 moved paths frozen as `inferred_unchanged`. And a vantage point that alone had lost a way had its untrue routes made current again.

**Cause.** A path that is back looks like one that never moved, and only a shard with reported paths could tell. Other vantage points' stays also outvoted one's own moves.

**Fix.** `holdBack` keeps a waiting path waiting until the event has gone on after the evidence. No stay is inferred where a vantage point's own probes have all moved.

**Test.** `TestAProberThatReturnsAtTheRepairHasNoMovedPathCalledUnchanged`, and `TestAWayIsLostAtOneVantagePointOnly` on seeds 1 and 6.

**Cost.** Such paths are not current for 2 s longer. [The figures](../claims-and-evidence.md) are in the journal of claims.
