# A new leader repeated the traces that alerts had asked for

**Found by.** `TestARollingRestartBreaksNoPromise`, with `reissued_probes` of 2 to 16.

**How it showed.** 2 of 20 runs failed, five at once on eight cores. Each pair of traces had the purpose `request`, 0.2 to 2.8 s apart.

**Cause.** Alerts have an open event's overtaken paths traced, 16 at a time, as an operator would. Such a request begins again under a new leader, though its trace is stored or in hand.

**Fix.** From cluster version 2, any trace since 2 s before the list was made answers an alert's request. A new leader orders none until it knows what the prober holds, and waits 4 s for a path among those.

**Test.** `TestANewLeaderRefreshesOnlyWhatTheLastOnesTraceDidNot`.

**Cost.** One field in a call between servers, and that wait. If the earlier trace does not settle the matter, the path waits 10 s for the next list.

**Still open.** With the fix, 4 of 56 runs failed, eight at once. No pair was under 3 s apart: they were 3 to 12 s apart, and on much the same paths in each run.
So a later list seems to name paths again that were traced for an earlier one. Why they stay overtaken is not known.
An operator's own request still begins again (`trace-repeated`).

**Wrong guesses.** Hints: `bench` gives none. The planner's own traces: 40 simulated runs of nine elections repeated none.
