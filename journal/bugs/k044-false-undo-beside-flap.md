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

## Paths came back to a failure that their detour had hidden

**Cause.** A returning path's other differences were ignored at hops that its detour had bypassed. One that now avoided another failed link was ruled a plain return,
and that link's event did not have it, or had it as `inferred_unchanged`.

**Fix.** A difference at a link that a shown event has emptied is kept, so that event takes the path once it is traced. **Test.** `TestPathsThatComeBackToAnotherFailureAreReportedInThatOne`.

**Cost.** The scorer does not count these paths as the second failure's, so its precision falls. On 43 seeds of a flap, 443 paths were in no event before the next round, against 549.
There were 22 duplicates against 19, and one `false_undone` against none, whose paths were back on their routes from 9 s before its round.

**Open.** Such paths are not inferred, so each waits for its trace.

## What the scorer counts

**Open.** It takes a path to be held away by an occurrence whenever the path is off the route that it had just before that occurrence. For a failure on another's detour, that route is the detour.
In 18 closings that it counted, each sampled path's true route was compared with its earlier ones:

| Most paths were | Closings |
|---|---|
| On a route that they had in the 20 s before the round began | 12 |
| On their route from before both events | 4 |
| On neither | 2 |

So most are rounds whose paths did return, and that are credited to the other failure, or a detour's failure that [ends when its paths go home](../../docs/events.md#grouping) while its cause lasts.
The last two, seed 77 of the black hole and seed 1041 of the flap at the time, were not explained. The scorer was left as it is.

**Attempts that failed.** See [gates](../gates.md#false-undos).
