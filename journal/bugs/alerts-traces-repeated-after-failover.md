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

**A third cause.** With both, 1 of the first 20 runs failed, with 13 pairs 7 to 14 s apart. Nothing changes in that network after its second second, so the check was right: those traces were waste.
The failure cuts most paths off for good, and a few have a detour. The first sign of a detour is taken for a time at which all may have found one, and dark paths are traced to see.
That sign could be a check, which the round forgets once the path is traced. The time then moved on, by 3 to 4 s in 2 of 5 logged runs, and overtook the traces that had answered it.
No election is needed for that, but the check counts only across one. Now only a trace dates the detour (`TestNoPathIsWantedTwiceWhileNothingChanges`). Until there is one, dark paths count as dark.

**The check is unchanged,** and still errs on the strict side: it takes any two requests within 30 s, under two leaders, for one. A scenario with an undo beside a failover could trip it rightly or not.

**Wrong guesses.** Hints: `bench` gives none. The planner's own traces: 40 simulated runs of nine elections repeated none, and all 42 logged pairs were requests. Routers that converge late: this scenario has none.
