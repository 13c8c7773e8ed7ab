# A window on a private hop did not excuse its slow link

**Found by** an independent model, testing the running cluster.

**How it showed.** `degraded` was sent during the window.

**Cause.** Degradations had their own test, which knew no vantage points.

**Fix.** They ask `Window.explains`.

**Test.** `TestAWindowOnAPrivateHopExcusesItsSlowLink`.

**Cost.** None that was measured. No change of format.
