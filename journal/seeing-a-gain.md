# Seeing a gain: a truth that follows, and pairs of runs

## The problem

Two things hid real gains. The scorer fixed an event's paths at convergence and judged them until the undo, so with overlapping events it owed paths that
were no longer moved, and punished paths that were. And the planner is chaotic: another random stream flips 24 of 228 verdicts, so one build's share
has an interval of ±8 points.

## The truth

The affected paths are worked out again when another event has converged, and when another's undo begins. Choices that the definition left open:

| Question | Chosen | Why |
|---|---|---|
| Is an event undone at the start or the end of its undo? | The start | Every other score ends it there, and the 120 s of a path that enters then run out sooner |
| Other events hide all of its paths | Its last recall stands | As 0 of 0, it would be reached for nothing, or lost for nothing. 3 of 25 small test scenarios had this |
| Which set credits a round? | All that had been affected by its opening | A round of paths that entered is that event's. `reach_frozen_s` is credited the old way |

It costs nothing that shows: three runs took 38, 36 and 45 CPU seconds, against 36, 35 and 59.

A model that had not written it read the first version, and found reach right, but seven other scores easier than defined and one tie broken wrongly. Paths that entered were never sampled for their routes,
padded `false_undone`, and could be verified by the other event's move. `claimed_120` as a plain mean let a piece that cannot tell dilute a false claim. A cheap wrong
first route could be mended for free. Those were mended after the figures below were taken, and the mending has had no second reading.

## The baseline

`1fb2b1e`'s planner, on seeds 2003, 2007 … 2127 of 30 vantage points: 228 occurrences.

| | Reached | 95% interval |
|---|---|---|
| Frozen truth | 124, or 54.4% | 46 to 62 |
| Following truth | 127, or 55.7% | 47 to 64 |

124 is exactly what `1fb2b1e`'s own scorer gives. An oracle had promised 4 points, and there are 1.3. It left paths out from the moment that the other event
began, and for ever. The definition does so only once that has converged, and for 120 s. Which of the two matters was not measured.

By kind: `link_down` 60 of 87, `depeer` 12 of 17, `reweight` 13 of 21, `router_down` 17 of 28, `link_up` 5 of 9, `prefix_shift` 10 of 23, `blackhole` 10 of 30, `new_peering` 0 of 13.
Mean `verified_120` is 0.50, `false_complete` 26, and `false_undone` 1.

Only three runs of 60 vantage points were made, on seeds 2014, 2018 and 2022: 13 of 20 reached by the frozen truth, and 16 by the following one.

## Pairs

`changewatch compare` resamples pairs of runs. On 32 runs that gives ±3 to ±6 points in place of ±8. Pairing removes the luck of the draw, but not the chaos:
a change that alters one early probe is a new random stream. So the won and lost lists are mostly noise, and the same few occurrences appear in them again and again.

Results are cached by the program's hash. `draw` had a generator of its own, so its seed 2011 was not the published 2011. Copying the Python script
would have left two generators. Sixty lines of Mersenne Twister make the one in Go give the same bytes.

## Labels of losses

The study asked the planner why it had erred on each path. `--explain` asks only the truth, the network's log and the served ledgers, since the planner is about to be replaced.
That cannot tell "no site" from "a site too narrow", so they are one label.
