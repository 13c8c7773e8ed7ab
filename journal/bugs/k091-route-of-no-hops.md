# A route of no hops was served as current

**Found by** an independent model testing the prober.

**How it showed.** Destinations that were added while nothing answered kept an empty `gap` route. It was current, and got no probe again.

**Cause.** The shard took any first trace for the path's route, before it asked whether the trace had heard anything. The old watch had no TTL to aim at.
The present planner does probe such routes, and a deaf prober drops its traces, so both scripts had stopped failing. But a prober that hears other paths,
or one of 0.1.0, still gave the shard an empty first trace.

**Fix.** A first trace gives a route only if it heard a hop and is not mixed. Otherwise the path stays `no_route`, and counts as still to discover.
Such paths are tried again with a twentieth of the budget, and each that answers has two more tried at once (`plan/discover.go`). Entries of format 1 keep their old meaning.

**Tests.** `TestAFirstTraceThatHeardNothingOrIsMixedGivesNoRoute` and `TestSilentPathsGetNoRouteCostLittleAndAreFoundOnceTheyAnswer`.

**Cost.** `status` never reaches zero paths to discover while some destination draws no reply from any hop. Without the pacing, 200 silent paths took 690 traces a minute.
