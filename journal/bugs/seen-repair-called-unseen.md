# A repair that paths came back through was marked as unseen

**Found by** the scorer, once it checked the mark, as `false_unseen`.

**How it showed.** A black hole was mended 20 s after a reroute of the same paths. They all got through it again, and its notice said that the fault may last.

**Cause.** The mark went by whose paths they were, and when that event ended. Nothing asked which way they came back.

**Fix.** A shard does not ask for the mark if a quarter of its latest returns were checks that a lost hop answered. With that guard, a host need only have been stirring, and not ebbing: one hole had closed unmarked just before its host.

**Test.** `TestARepairThatPathsGetThroughIsSeenThoughTheirHostHasJustEnded`. The looser rule for hosts has only its run, seed 200009.

**Measured** on 80 paired seeds of `n-healed-black-hole.yaml`, from 200000: runs with a wrong mark went from 47 to 23, and with a false undo from 2 to 1. It costs no probes.

**Left.** Returns that only traces have shown are no witnesses. A second event of one cause, on the first one's passing detour, cannot be told from a fault there.
