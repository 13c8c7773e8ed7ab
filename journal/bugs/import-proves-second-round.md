# An import was a path's proof in a flap's second round

**Found by** a model checking the record of clients' requests.

**How it showed.** Paths were still stored on the first round's detour when the link failed again. An import of that route made 334 of 578 `changed`, with its time as proof. Now it makes none.

**Cause.** A leg of a course said which tool had found its route, but not which had last measured it. An import of the same route only moves the leg's time, and `ownProof` took that for a probe's.

**Fix.** A leg's later time is proof only if the prober gave it. The stored route's source says so for the last leg, and a flag for earlier ones, from cluster version 2.

**Test.** `TestAnImportThatOnlyDatesAStoredRouteIsNoProof`.

**Cost.** A spare bit in each leg. Such a path is `inferred_changed` until it is probed. It may stay so if a further import puts it on another detour, since the round does not take that change for its own.
