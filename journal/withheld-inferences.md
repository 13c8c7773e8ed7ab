# Withholding a small event's inferences

Most false events were true changes with a few wrong paths: a background change, or stale imports that agree, from which the planner inferred too much.
The first samples follow up on moves, so they all agree. Such events are small, and all their paths can be probed in seconds.

The planner still infers, and probes by what it believes. But clients see those paths as `budget` until the event is established (`inference.go`).
A cut is never withheld, since silence is slow to prove. Nor is a later round, or an event that an earlier leader showed.

| Runs | | Before | After |
|---|---|---|---|
| `stale.yaml`, 24 seeds that had not been looked at | False events | 7, in 5 runs | 2, in 2 runs |
| 15 drawn seeds | False events | 5 | 1 |
| | Events reached, of 108 | 59 | 59 |
| `n-healed-black-hole.yaml`, 8 seeds | Events reached, of 32 | 19 | 21 |

Five of the drawn seeds were chosen for their false events, so any change would have flattered that row. The first row is fair, but small. It was not run on real servers or at full size.

## What is left

- A large event is established at once. Drawn seed 3167 has one of 2,026 paths, half of which never moved.
- When two causes share an event, a proof of the first move can count for the second. That needs events that can be split.
