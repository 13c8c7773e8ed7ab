# True routes stay not current long after an undo

**Found by.** The scorer.

**How it showed.** 42% of the answers in `faults.yaml` were not current, a quarter of them with the true route. Beside a flap in a small network, over a third of the
routes read are true but not current.

**Cause.** An undo doubts every change since its event began, and each doubt needs a trace.

**Fix.** **Open.** Two cases in which a doubt outlasted its cause were [mended](n-true-route-never-current.md). The share has not fallen: 38% on seed 686
of `flap.yaml`, against 36% before.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** None is on record.
