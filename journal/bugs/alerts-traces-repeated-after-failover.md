# A new leader repeated the traces that alerts had asked for

**Found by.** `TestARollingRestartBreaksNoPromise`, with `reissued_probes` of 2 to 16.

**How it showed.** 2 of 20 runs failed, five at once on eight cores. Each pair of traces had the purpose `request`, 0.2 to 2.8 s apart.

**Cause.** Alerts have an open event's overtaken paths traced, 16 at a time, as an operator would. Such a request begins again under a new leader, though its trace is stored or in hand.

**Fix.** From cluster version 2, any trace since 2 s before the list was made answers an alert's request. A new leader orders none until it knows what the prober holds, and waits 4 s for a path among those.

**Test.** `TestANewLeaderRefreshesOnlyWhatTheLastOnesTraceDidNot`.

**Cost.** One field in a call between servers, and that wait. If the earlier trace does not settle the matter, the path waits 10 s for the next list.

**A second cause.** With the fix, 4 of 56 runs failed, eight at once. No pair was under 3 s apart: they were 3 to 12 s apart, and on much the same paths in each run.
A trace within 5 s of its fellows' change leaves a path overtaken, yet alerts asked for it at once, and so again later.
They now ask only when it would count (`TestNoTraceIsAskedForWhileItWouldNotCount`). That can delay a closing by one list, or 10 s.

**Still open.** With both, 1 of the first 20 runs failed, with 13 pairs 7 to 14 s apart. So a later list still names some paths again, and why is not known.
A path may rightly need another trace, after a further change. The check cannot tell: it takes any two requests within 30 s, under two leaders, for one hint.
An operator's own request still begins again (`trace-repeated`).

**Wrong guesses.** Hints: `bench` gives none. The planner's own traces: 40 simulated runs of nine elections repeated none.
