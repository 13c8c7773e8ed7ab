# An outage that comes with or soon after an undo is missed

**Found by.** An independent model testing the fixes to events.

**How it showed.** A repaired router that refused all 180 paths 5 to 120 s later made no event. A refusal that came with the undo left out half its paths, and a failure
that moved to another vantage point stayed in an undone event.

**Cause.** By reading: a refused route joins the very hop that the event had left, so `cause.Reverses` takes it for the way back, and `alongside` excuses every broken
route as convergence.

**Fix.** **Open.** There was no time to try.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** None is on record.
