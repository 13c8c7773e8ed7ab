# After the upgrade the pool panicked every second

**Found by.** An independent model testing the upgrade from 0.1.0, before format 2 was released.

**How it showed.** With one small event of 0.1.0 open, no event was found or closed again, and `/readyz` was 200.

**Cause.** 0.1.0 gives a small event at a busy hop no lead. Its sites were made from its leads, and the pool read the first of none.

**Fix.** Such an event is placed by its example, and the pool bears one that has no site.

**Test.** `TestAnEventOfFormat1WithNoLeadIsFollowedToItsEnd`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
