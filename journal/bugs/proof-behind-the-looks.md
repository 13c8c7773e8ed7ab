# The trace that would show a repair waited behind the looks

**Found by** the scorer, as `false_unseen`, when [the lazy search](../lazy-search.md) changed the random numbers.

**How it showed.** A link with 1,462 paths, nearly all of one vantage point with 20 probes a second, closed as `repair_unseen` 11.5 s after it was mended.

**Cause.** Checks found the paths back at the first hop that they had lost, but the proof needs a trace that has the second too. The panel asked for one every half second, at the back of an urgent queue that was swamped.
Of those 11 traces the first came back after 14 s, and the pool waits for 3. The trace that bears out the looks already went ahead of such a queue, and this one did not.

**Fix.** Both now go through `traceForAll`: where the queue is swamped, one trace goes ahead and no other follows until it is back. Elsewhere nothing changes.

| Tried on that run | A trace took | The repair |
|---|---|---|
| As it was | 14 to 18 s | Unseen |
| One at a time, at the back | 13.8 s | Unseen |
| One at a time, ahead | 1.8 to 2.2 s | Seen |

**Measured** on seeds 1 to 8 of the same scenario: 30 of 48 events reached against 29, and the same wrong answers (`false_changed` 1, `wrong_places` 1). Neither build had a `false_unseen` there. It has not run at full size.

**Test.** `TestAChangeHasItsFateThoughTheTestOfABalancerIsHeldUp` fails without it.

**Left.** The known issue `seen-repair-called-unseen` [has other causes](seen-repair-called-unseen.md).
