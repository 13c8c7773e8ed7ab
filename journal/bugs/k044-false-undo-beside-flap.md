# An event closes as undone while a lasting failure holds its paths

**Found by.** The scorer, and a count of the paths that are off their earlier routes as a round closes, and in no other event.

**How it showed.** As `false_undone` on 1 to 3 seeds in 100 of `flap.yaml` and of [n-healed-black-hole.yaml](n-healed-black-hole.yaml), and as paths that vanished with a flap's round.

## Two links of one AS became one event

**Cause.** Sites in one AS were tied if their first signs were within 4 s, even if the later link had answered after the earlier had lost its paths.
The event then closed with the larger part, or stayed open for both.

**Fix.** Such a link is tied to the other only by a key. **Test.** `TestALinkThatFailsSecondsAfterItsNeighbourIsAnEventOfItsOwn`.

**Cost.** A slow change inside an AS may show as one more duplicate. On 60 seeds of a flap there were 17 against 16.

**Open.** Links that fail within a second or two are still one event, and so are two that the same paths leave in one trace.
Parting them when one is mended takes a new event with the old one's proofs, which was not built. `TestALinkThatFailsWithItsNeighbourOutlastsIt` is expected to fail.

## What the scorer counts

**Open.** It takes a path to be held away by an occurrence whenever the path is off the route that it had just before that occurrence. For a failure on another's detour, that route is the detour.
In 18 closings that it counted, each sampled path's true route was compared with its earlier ones:

| Most paths were | Closings |
|---|---|
| On a route that they had in the 20 s before the round began | 12 |
| On their route from before both events | 4 |
| On neither | 2 |

So most are rounds whose paths did return, and that are credited to the other failure, or a detour's failure that [ends when its paths go home](../../docs/planner.md#events) while its cause lasts.
The last two, seed 77 of the black hole and seed 1041 of the flap at the time, were not explained. The scorer was left as it is.

**Attempts that failed.** See [gates](../gates.md#false-undos).
