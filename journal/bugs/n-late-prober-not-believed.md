# A prober that came back late in an event had its moved paths shown as `no_answer`

**Found by.** An independent model testing the core.

**How it showed.** Seen once, as paths that settled in a wrong state. In a planner's story, a hash moved half the paths and a prober returned after four minutes. Paths that answered from the detour were `no_answer`, some for two minutes more.

**Cause.** Once a site's three minutes of search are over, it takes a differing reply for its own only if the path had nine chances in ten of having moved. Time counted for a vantage point that was away, too.

**Fix.** For its paths that still wait for a probe, the search begins when the vantage point returns.

**Test.** `TestAProberThatReturnsWhenTheSearchIsOverHasItsRepliesBelieved`.

**Cost.** None.

**Attempts that failed.** Detours, refusals and black holes that took all paths, or whole origins, showed no wrong state, with returns after 1 to 30 minutes and with elections.
