# True routes stay not current long after an undo

**Found by.** The scorer.

**How it showed.** 42% of the answers in `faults.yaml` were not current, a quarter of them with the true route. Beside a flap in a small network, over a third of the
routes read are true but not current.

**Cause.** An undo doubts every change since its event began, and each doubt needs a trace.

**Fix.** **Open in part.** Doubts that outlasted their cause were mended [here](n-true-route-never-current.md) and [here](n-double-undo-suspected.md).
A doubt that a few checks can lift no longer waits behind traces. On 60 seeds of `flap.yaml`, true routes that are not current fell by 19%, and on 100 of
`n-healed-black-hole.yaml` by 23%. Most of the rest wait for budget: a new route takes two traces, and a flap brings one every half minute.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** Checking at once after a trace that a reply had contradicted gained nothing, and spent more on balancers.
