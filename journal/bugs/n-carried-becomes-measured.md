# Carried hops were served as measured once their trace had aged out

- **Found by** an independent model testing the operator's tools.
- **Showed as** hops that were `carried` in a current route became `measured` when the day of its trace was deleted.
- **Cause:** a trace with no details passes for one in which every hop answered. Only the history guarded against that.
- **Fix:** one rule for the current route, a past one, listings, diffs and an event's routes: if a probed route's row is gone, every hop is `carried`. The account of a change's zones now reads the details that it shows.
- **Test:** `TestNoHopIsCalledMeasuredOnceItsTraceHasAgedOut`.
- **Cost:** hops that were measured are called carried too, once that is no longer known. [Imports](n-imported-carried-becomes-measured.md) were mended later.
- **Failed attempts:** none.
