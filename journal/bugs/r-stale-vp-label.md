# `events --vp-label` gave another vantage point's harm

**Found by** an independent model, testing the running cluster.

**How it showed.** A label moved, and the answer stayed.

**Cause.** Effects were cached by the filter as it was spelt.

**Fix.** The key has the vantage points that it picks.

**Test.** `TestAnEffectIsWorkedOutAgainOnceAVantagePointsLabelMoves`.

**Cost.** None.
