# When a round trip may be compared

## The problem

Three wrong answers, all from `digest`:

- On FRR routers, the peering gained 80 ms, and a minute later an inner link was drained onto an equally fast one. Traceroute showed 87 ms before and 86 after.
  The headline said "slower (86 ms, up from 6)", since it compared the new traces with those of the discovery.
- In `maintenance-night.yaml` an event of 2,673 paths showed +24.2 ms from 5 of them, and then -1.4 ms from 15.
- 600 paths went from 7 to 41 ms, and 3 were refused. The headline told only of the 3.

## Options

| Option | Verdict |
|---|---|
| Only an age limit | Not built. The first case needs one under 60 s. Paths are traced again only when they change, so at full size no event would ever have a figure |
| Subtract the change at the hop where the routes part | Not enough, on paper. A router answers from its incoming port, so the first address that both routes share is one link *beyond* where they meet. In the first case that link is the peering |
| Store a time with every check | Not built. It is the real cure, since checks are recent. But it adds to the commonest write, and a check times one hop, which seldom lies past the change |
| **A limit of six hours, and the move must account for the change** | Chosen |

The change at the farthest shared hop must be absent where the routes part, and already whole at the last hops that differ, which are mostly two ports of one router.
A path that fails this is left out. If most fail there is no figure, or the few with no change would speak for the rest.
Six hours, and the 30 s within which traces are compared as they stand, are judgements and were not tuned.

A figure needs 30 paths, or half of those that arrive. "After" is the median before plus the median change: among near and far paths, two medians of times can be those of different paths.
Slower paths are counted one by one, so that a slow third of an event shows although the median does not move.

## Results

| Case | Before | Now |
|---|---|---|
| The peering had slowed | slower (86 ms, up from 6) | rerouted |
| Slow transit, 3 refused | 3 of 600 paths unreachable | and about 597 slower (41 ms, up from 6) |
| `maintenance-night.yaml`, whose routes are imported without times | +24.2, then -1.4 ms | no figure, at three looks |
| Simulator, 6 x 800 discovered paths, seed 3, two events | | 431 of 436 comparable paths count; +0.5 and +0.3 ms, the same as the medians of all |

The last row was the worry: a fair share of the simulator's replies come 10 ms late. Its paths are long, so the margin of a fifth absorbs that. Short paths with such noise were not tried.

## What it costs

If all of a detour's delay is in its last link, and the router there answers from one address, the case cannot be told from the first. It reads "rerouted", with no figure.
If the link that was *left* had slowed before the event, "before" is too low. That is no rare case: on the FRR routers a peering went from 7 to 80 ms and was shut 45 s later.
Its paths took 40 ms by the transit, and were called slower. The headline now says "slower than N minutes earlier", which is true, but only times from checks would show that they became faster.
No rule in `digest` can mend that: its two traces are those of a move to a slow transit, which must be told. It is the known issue `faster-called-slower`.

Checks have since come to keep their times, by link and minute. So a path loses its "before" if a link that it left was found slow in the event's minute or the one before.
No figure is then given: the link's mean delay is no round trip of that path. The 45 s of the case above are mostly too short for a minute's verdict, so the issue is narrowed and not closed.
Giving no figure at all for traces over 30 s apart would close it, and was not chosen: nearly no event would then have one, not even a move to a transit that is six times slower.
