# A repair that paths came back through was marked as unseen

**Found by** the scorer, once it checked the mark, as `false_unseen`.

**How it showed.** A black hole was mended 20 s after a reroute of the same paths. They all got through it again, and its notice said that the fault may last.

**Cause.** The mark went by whose paths they were, and when that event ended. Nothing asked which way they came back.

**Fix.** A shard does not ask for the mark if a quarter of its latest returns were checks that a lost hop answered. With that guard, a host need only have been stirring, and not ebbing: one hole had closed unmarked just before its host.

**Test.** `TestARepairThatPathsGetThroughIsSeenThoughTheirHostHasJustEnded`. The looser rule for hosts has only its run, seed 200009.

**Measured** on 80 paired seeds of `n-healed-black-hole.yaml`, from 200000: runs with a wrong mark went from 47 to 23, and with a false undo from 2 to 1. It costs no probes.

## Traces, and the lesser shards

**Causes.** Only checks were witnesses, though a path that has changed length is asked by a trace. And the mark went by a majority of the shards, though any path that gets through shows the repair.

**Fix.** A trace is a witness if it crosses a site and the first hop that the event had cost its path. No round is marked if shards with a tenth of its paths have witnesses.
A hop that an earlier event had taken the same path off is no witness, since that one's repair brings the path back there.
Nor is a check beyond a cut, until paths have been seen to get through. Without that rule, seed 200019 had a false undo.

**Tests.** `TestARepairThatOnlyTracesShowIsSeenThoughItsHostHasJustEnded` and `TestARepairIsSeenIfOnlyTheLesserShardGetsThroughIt`.

| 60 seeds of `n-healed-black-hole.yaml`, from 200000 | Runs with a wrong mark, and cases | False undos |
|---|---|---|
| Before | 14, 18 | 1 |
| Traces as witnesses, with [the fixes to false undos](undone-without-a-return.md) | 14, 17 | 0 |
| And the lesser shards, with no witness at a hop that an earlier event took any path off (dropped) | 14, 16 | 0 |
| The same, path by path | 9, 10 | 0 |
| And checks beyond a cut, with other fixes that change which probes are sent | 8, 8 | 2 |

The causes were found on these seeds. [On fresh ones](undone-without-a-return.md#on-fresh-seeds) runs went from 24 to 18 of 100, and drawn runs gained nothing. It costs no probes.

**Left.** A second event of one cause, on the first one's passing detour, cannot be told from a fault there.
