# Verifying against searching

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

Over 230 occurrences with 30 vantage points, `verified_120` was 0.665 of `verify_bound_120` in the mean. Verifying every path that had been found would have given 0.945, so finding them is not the limit.
At the busiest vantage point of the events that fell short, verifying mostly had 1 to 10 of 36 probes a second. The search had 3 to 27, and triage 2 to 17.
Much of triage was traces of paths that a switch already had, whose reply no earlier trace had foreseen.

## What was tried

One run each, cut to 250 s. The last variant was run on a later build than the others.

| Variant | Seed 3011: `verified_120` of its first five occurrences | Reached, in 3011; 3043; 3051 |
|---|---|---|
| Before | 0.35, 0.61, 0.09, 0.12, 0.13 | 1 of 7; 6 of 6; 4 of 8 |
| Verifying at [twice its weight](verifying/twice-the-weight.patch), new routes at a third of theirs, and no trace of a mismatch that is worth little | 0.76, 0.59, 0.36, 0.46, 0.30 | 2; 5; 1 |
| **The same weight. Only traces that are worth nothing give way, and only after 20 s** | 0.44, 0.47, 0.29, 0.18, 0.14 | 1; not run; 3 |

Twice the weight also failed three stories of reach. A mismatch that is worth little is often the first sign of a small port, and without its trace no switch comes of it.
With fewer traces in an event's first seconds, checks of paths that had yet to converge turned the switch off.

We kept the last, since reach comes first. Its gain is small, and these runs cannot tell it from chance: in seed 3051 two occurrences fell from 0.95 and 0.90 to 0.41 and 0.27.

Over 144 occurrences the mean share of the bound was 0.667 before it and 0.650 after, with other changes between the two builds. So no gain has been shown.

## What is left

- The bound gives each event 78% of the budget, as if it were alone. Drawn events overlap, so 0.9 of it may be out of reach at any weight. A bound that shares the budget would say.
- A new route still costs a remap. A check's reply does pick among the equal-cost choices of the predicted route, but the path is traced all the same.
- A path that the cap keeps waiting shows as `budget` or `inferred_changed`. A reason of its own needs a new stored state.
