# K101: one bulk route crashed every leader

- **Found by** an independent model stressing the servers.
- **Showed as** 39 deaths in 40 s, after a route with no hops that ended as `reached` was imported and its path traced.
- **Cause:** a pack's routes skipped the check that records get, and the planner took the last hop of any route.
  That planner had been replaced, and a panic no longer ends a server. But the route was still stored, and the new planner panicked on it too, each time it judged the change.
- **Fix:** such a route is skipped as `no_hop_answered` at both entrances, unless it went dark, which the prober finds too. Format 1 may have stored one,
  so the planner allows for a zone that left no hop.
- **Tests:** `TestARouteWithNoHopsIsStoredOnlyIfItWentDark`, `TestNoStoredRouteCrashesAPlanner`.
- **Cost:** nothing.
- **Failed attempts:** none.
