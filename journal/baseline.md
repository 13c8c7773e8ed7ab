# The baseline

Later versions are measured against the classic method: watch, trace a mismatch, find the paths that cross its zones, rank
them by the share crossed, probe each once, and trace those that changed.

It is the `zones` strategy at the commit tagged `baseline`, `3bf03bd`. That commit already has an early form of the default
strategy, so the baseline must be run with `--strategy zones`.

`zones` shares the watch, triage and event code with the default. Without triage, each of some hundreds of stale imports a
second would fan out to every vantage point, and a rival that weak would prove nothing.

## Scores

One run each, with three server processes and all probers on one 8-core virtual machine.

`changewatch bench small.yaml --strategy zones --json`, in which the leader is killed 4 s into the event:

| Score | Value |
|---|---|
| `detect_s`, `reach_s`, `verified_s`, `undo_s` | 5.0, 18.0, 18.0, 2.0 |
| `recall_120`, `precision_120` | 1, 1 |
| `routes_s`, `routes_120` | not reached, 0.13 |
| `max_probes_per_second` | 29 of 30 |
| `longest_pause_s` | 1.2 |
| Broken promises | none, in 149,004 acknowledgements, 51,944 reads and 299,015 zone paths |

On so small an event one probe for each path is enough, and the default strategy was no quicker: 19.0 s. It differed in the
routes, with 0.96 right at 120 s.

`changewatch bench recorded-france.yaml --strategy zones --paths FILE` reported as changed all 63 paths of probe 6118 that left
149.11.0.29, and all 102 that left it or 62.115.54.161.

## Drawn events, before the fixes of format 2

Drawn scenarios of six to ten overlapping events, from 30 to 400 vantage points, on seeds 1000 to 1023.
None was used for tuning.
Runs vary, since any small difference sends the planner down another course: two builds a few fixes apart reached 108 and 106 of 166.

| | Target | The second planner | The first planner |
|---|---|---|---|
| Reached within 120 s | 90% | **109 of 172 (63%)** | 96 of 172 (56%) |
| Median `reach_s` | 20 | 19 | 57.25 |
| Share reached in the worst run |  | 0.17 | 0.12 |
| `blackhole` |  | 3 of 9 | 4 of 9 |
| `depeer` |  | 11 of 18 | 11 of 18 |
| `link_down` |  | 47 of 58 | 43 of 58 |
| `link_up` |  | 3 of 9 | 3 of 9 |
| `new_peering` |  | 1 of 8 | 2 of 8 |
| `prefix_shift` |  | 7 of 15 | 1 of 15 |
| `reweight` |  | 18 of 30 | 16 of 30 |
| `router_down` |  | 19 of 25 | 16 of 25 |
