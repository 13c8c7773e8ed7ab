# A later detour through an event's site closed it as undone

**Found by.** Following the panel's looks in five closings that the scorer counted as `false_undone`. In three the paths [had gone home](k044-false-undo-beside-flap.md#what-the-scorer-counts). The other two closed on checks alone, which led to this case.

**How it showed.** A link was down, and a second change took its paths past one of the hops that they had left. The first event closed as `undone` within 5 s.

**Cause.** A site is any one of the hops that the paths left. A reply from it was taken for a return, and so was a trace through it.

**Fix.** A route that keeps a hop of the detour, and still lacks one that the event's paths left, is no return. A shard counts checks as returns only for 8 s after a trace has borne one out.

The later closing showed five older faults in other tests, which were mended too:

- A return that came with another change, and awaited its fate as the round closed, was the round's new route.
- A path that had been put off in a flap stayed put off after a trace had found it changed.
- An undone event that lay under a live one on a path's list gave its next change the wrong start.
- A lead of an earlier round that failed slowly became an event of its own.
- A small forming event took the site that should have opened a new round, so that the link got a new id.

**Test.** `TestALinkIsNotMendedByALaterDetourThroughItsSite`.

**Cost.** An undo is seen one trace later. On 90 fresh seeds of three small scenarios, 251 occurrences were reached against 252, with 207 duplicates against 195.
`false_verified` came on one seed each, with 25 paths against 3, where a small event was credited to a later cause. One seed had a `wrong_current`, of an import, which was not traced.
On 75 more, `false_undone` was 1 against 3, `false_verified` 0 against 110, and `wrong_current` 1 against 1.

**Open.** The hops must be those of over half of the event's traces, which two address families may prevent.

The scorer still counts those two closings. In one, traces show the paths back on their routes from before the round. In the other they passed the site and then took a third way,
with no hop of the detour. That cannot be told from a return that comes with a change of its own.

The second change may get no event of its own, since the pool takes paths that join the site for the first one's undo.

**Attempts that failed.** Teaching the pool the same rule. It then formed the second event, and dropped it as a restoration.
