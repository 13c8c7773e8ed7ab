# A scattered import took four times as long as in 0.3.0, and more memory than the manual allows

**Found by.** The script of [an earlier bug](k144-lists-and-scattered-imports.md), which began to fail in 3 runs of 5. An independent model showed that the script was right.

**Cause.** Each import changes a shard's [roll](loss-drops-wanted.md), which was made and logged anew four times a second with the shard held still. A profile gave it 28 of the 47 GB that were allocated.

**Fix.** Rolls go at 50 kB a second, as long as that leaves them under 5 s behind (`TestLargeRollsAreLoggedLessOften`).

| 800,000 traces of 4,000 probes, on a busy machine | Peak, MiB | Seconds, roughly |
|---|---|---|
| 0.3.0 | 810 to 856 | 14 |
| Before | 1,121 to 1,175 | 65 |
| After, 3 runs | 993 to 1,020 | 22 |

The manual allows 1,138 MiB. The rest of the rise was not traced.

**Cost.** After a loss, a shard with many imported destinations knows of those that were imported up to 5 s before, in place of 0.25 s.
