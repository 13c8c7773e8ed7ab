# A contradicted route is served as current behind a balancer

**Found by.** The scorer, on a small network with heavy noise.

**How it showed.** `wrong_current` was 1 on 4 of 150 seeds. It is also 1 on about one seed in 200 of `flap.yaml`, for a cause that was not traced.

**Cause.** In the one case traced, a trace took a balancer's shorter branch, so the stored route was kept. Only the TTLs of that zone were doubted, and it was silent
there. The later hops had shifted, and their replies were ignored.

**Fix.** **Open.** Holding every measured hop from the zone onwards against the stored route should end it, but was not tested in time.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** None is on record.
