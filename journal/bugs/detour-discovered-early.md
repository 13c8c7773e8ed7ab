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

## What is left

The 15 were not studied. Eight unseen seeds (10003 to 10031) had 2.
