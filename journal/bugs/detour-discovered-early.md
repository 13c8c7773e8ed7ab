# Detours that were discovered before their event stayed current

## The problem

Twelve drawn scenarios, [cut down to small cold starts](../sketches/cold.sh) (seeds 3003 to 3047), served 41 wrong routes as current. Each that we read was a detour, ten seconds after its undo.
An undo doubts all that was traced since the round's first sign. But while a quarter of the paths have a route, that sign can come a minute or more after the cause, and the paths
that were first found in between are on the detour too.

## Options

| Option | Result |
|---|---|
| Doubt all that was discovered in the minutes before, too | Not built. A trace of each would cost as much as its discovery |
| **Doubt those that cross a hop of the round's detours** | 41 became 15, by running again the six seeds that had any |

The leader names up to 32 such hops as it closes the round. Imports are left alone, and so is a vantage point that has had no new route for half an hour.
A background change names no busy hop, or the thousands of them would doubt everything.

## An incident that passes for a background change

While few paths have a route, a failed link may list one destination. Its undo then doubted only that destination and its own detours' hops.
An event that began while most paths had no route now ends as an incident does. `TestDetoursThatAreDiscoveredDuringASmallEventAreDoubtedWhenItEnds` shows it.

| `cold-start.yaml`, seeds 300 to 323 | Runs with a wrong current route | Such routes | True routes not current | Paths discovered |
|---|---|---|---|---|
| Before | 5 | 16 | 4.5% | 27.4% |
| After | 1 | 1 | 5.3% | 27.3% |

The one that is left was not studied. Nor was the cost at full size, where more background changes are undone.
