# A remap put an older route back over a newer one

**Found by** an independent model testing the prober.

**How it showed.** With no fault, a path that changed once had the history A, B, A, B, and a reader saw A again as current.

**Cause.** A remap carries most hops over from the route that its order names. The order waited at the prober while another trace
stored a new route. The remap was dated later, and the shard took a zone made only of carried hops for a change. The present planner
no longer orders such remaps from the watch, so the script had stopped failing. But a `trace` call, an import or a new leader can still pass a waiting order.

**Fix.** The shard asks whether the carried hops fit the route that the path had (`shard/carried.go`): that route must have each of them, no zone may hold one,
and a zone with no new hop needs a measured branch and join. If they do not fit, only the measured hops are kept, as a mixed entry. Where those
agree, the route's time moves. Where they differ, the route is doubted and traced again. A late remap is held against the route of its own time, if that had just begun.
Entries of format 1 keep their old meaning.

**Tests.** `TestCarriedHopsNeverBringAnOlderRouteBack` and `TestALateRemapsCarriedHopsAreNoReturn`.

**Cost.** One more diff for each trace that carries hops. In four scenarios of `eval` the rule set no trace aside.

**What failed.** Asking for a measured branch and join of every zone also refused traces that had heard the new hop themselves.
