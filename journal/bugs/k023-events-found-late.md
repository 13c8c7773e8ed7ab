# Many events are not found whole in two minutes

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** 56% of 172 overlapping events were found whole under 0.1.0, and 63% under the new planner. In a storm it finds 4 of 8, against 7.

**Cause.** Scattered paths need a probe for each class, and large events compete for the budget.

**Fix.** **Open.** The planner of `6c220a5` was compared with that of `78dd322`, built with the same `internal/lab/network` and `internal/lab/scenario`. Each seed gave both the same affected paths.

| Occurrences reached within 120 s | Seeds | `6c220a5` | `78dd322` |
|---|---|---|---|
| [`storm`](../gates/storm.yaml), scaled down | 7001 to 7005 | 22 of 40 | 17 of 40 |
| [`cascade`](../gates/cascade.yaml), scaled down | 7001 to 7005 | 14 of 20 | 9 of 20 |
| [`second-event`](../gates/second-event.yaml), scaled down | 7001 to 7005 | 10 of 15 | 9 of 15 |
| `core-link`, with 120,000 of 4 million paths | 7001 to 7005 | 4 of 5 | 4 of 5 |
| `flaps` | 7001, 7002 | 26 of 26 | 24 of 26 |
| `dual-stack` | 7001, 7002 | 8 of 10 | 6 of 10 |

For none of their events was the first planner ahead by more than one seed, so nothing was changed. One `storm` was run at full size, on seed 7001, with the planner of about `0af9c29`.
It reached 2 of 8 against 1, with a median `recall_120` of 0.98 against 0.69, and had 7 `false_verified`. The storm above was at the file's own seed.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** [Gates between ASes](../gates.md): 3 points on the tuning seeds, and none on fresh ones.
