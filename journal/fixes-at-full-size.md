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

## All the fixes to the planner, on real servers

`bad-day.yaml` on one quiet machine of 32 cores, by turns, with seeds 71101, 71102 and 71103. `ac7f9a4f` has the planner's fixes, and lacks the later ones to the store, the prober and alerts. The host starved both runs of the first seed. No run broke a promise.

| | Release 0.5.0 | `ac7f9a4f` |
|---|---|---|
| Reached, of 5 | 4, 4, 5 | **2, 5, 3** |
| The link, s | -, 2.3, 3.2 | 25, 2.3, 3.7 |
| The de-peering | 58, 20, 25 | - (precision 0.985), 28, - (0.979) |
| The shift | 82, 82, 70 | 65, 117, - |
| The peering | 90, 43, 43 | - (recall 0.961), 42, 64 |
| The black hole; shown after | 102, 121, 22; 22, 12, 15 | 120, 115, 18; 22, 15, 13 |
| Wrong answers | 3 false events and a late closing; a false event, 2 late closings and 4 `false_changed`; a late closing | a repair shown as an event; none; a late closing and 5 `false_changed` |
| A server's cores | 4.8, 5.1, 5.4 | 4.9, 5.3, 5.4 |
| Its peak memory, GB | 9.7, 9.9, 10.7 | 9.7, 9.7, 11.1 |
| p99 of reads, ms | 274, 123, 115 | 256, 118, 153 |

## Did the fixes cost reach?

**The question,** written before the runs. Ten of 15 against 13 may be chance, since real servers do not repeat themselves. `eval` does. Does it show a loss on six fresh seeds?
And as the planner is made cheaper, does each change to its decisions keep its reach at full size? One run takes 8 cores and 20 GiB for ten minutes, and the machine on which the changes are made is full. So each run gets a machine of its own, for that long.

**It shows no loss.** Seeds 72101 to 72106, to 165 s:

| | Release 0.5.0 | `eec6226d` |
|---|---|---|
| Reached, of 5 | 3, 4, 5, 5, 5, 2 | 3, 5, 5, 5, 5, 3 |
| The black hole was shown after, s | 18, 13, 14, 22, 9, 12 | 11, 11, 14, 15, 9, 11 |
| `false_changed`; healthy links blamed | 2; 0 | 2; 2 |

That clears the planner's rules. It cannot clear the slicing of a turn on real servers, since a planner in `eval` never runs out of time.
