# An event's new route, and the history, kept the hop of another event's ended detour

**Found by.** An independent model testing the core.

**How it showed.** A link was mended, and another on the same paths failed seconds later. Up to 19 paths got a measured new route with both detours, which no packet ever took.

**Cause.** The second event remapped around its own hop. The first detour had kept the length, so the prober carried it over.

**Fix.** Every trace of a path that is stored on a detour asks that detour's hops. A remap elsewhere on the route becomes a whole trace.

**Test.** `TestANewRouteCarriesNoHopOfAnotherEventsEndedDetour`.

**Cost.** Paths that are in two events take more probes to trace, and the extra ones are not booked against `hop_cap`.

**Attempts that failed.** None.
