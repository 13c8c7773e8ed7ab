# A route that stopped short was never tried again

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** A refusal of 15 s stayed `unreachable` and current for good. A black hole was verified on 1 of 1,888 paths.

**Cause.** Nothing probed a route's end, and a remap that began at the last answering hop carried the rest.

**Fix.** Ends are tried again, and a remap needs a reply from beyond its start. See [Route ends](../route-ends.md).

**Test.** `TestRoutesThatStoppedShortHeal`, `TestALoneRouteThatStopsShortIsTriedAgain`, `TestADarkTraceProvesABlackHole`.

**Cost.** 0.5 probes more for each remap.

**Attempts that failed.** None is on record.
