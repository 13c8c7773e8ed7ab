# The upgrade dropped a firing `PathsNotBack`

**Found by.** An independent model testing the upgrade from 0.1.0, before format 2 was released.

**How it showed.** `alerts` said that there were none, while `maintenance` showed 150 paths not back.

**Cause.** The alert needs the time at which it was raised, which 0.1.0 did not store.

**Fix.** It is taken from the stored count.

**Test.** `TestPathsThatTheFirstReleaseFoundNotBackStillFire`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
