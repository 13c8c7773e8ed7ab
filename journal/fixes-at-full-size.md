# The fixes after 0.5.0, at full size

**The question,** written before the runs. Stored outages, exact indexes and the new look at alerts all add work to each result or each second.
Do three real servers still keep the promises at 100 million paths, and what do the fixes cost in reach, cores and memory?
The machine on which the fixes are made is busy with their tests, and `bad-day.yaml` needs all of 32 cores. So it takes one other machine of that size.

## The first runs

Seed 71001, one run after another on one virtual machine of 32 cores. The build, 9544a0a2, had stored outages and the new judging of breaks, and lacked the later slicing of the planner's turn.

| | The fixes | Release 0.5.0 | The fixes, again |
|---|---|---|---|
| Share of the cores that the host withheld | about 30% | 10% | 27% |
| Events reached, of 5 | 2 | 3 | 3 |
| Wrong answers | 1 `false_unseen` | 1 `repair_events` | none |
| Broken promises | none | none | none |
| p99 of reads; share refused | 10 s; 23% | 263 ms; 0.1% | 732 ms; 0.3% |
| A server's peak GiB | 8.0 | 10.8 | 8.1 |

`bench` counts neither run of the fixes, since the simulator fell behind in both. They show no broken promise, and say nothing of cost. We should have read the machine's steal time before the first run, and not after it.
