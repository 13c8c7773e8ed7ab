# After the restore of an old backup, a slow link read as healthy

**Found by.** A tester, a model.

**How it showed.** With a backup of seven hours, a link that was 80 ms slow had 0.3 ms added, and paged nobody.

**Cause.** A usual round trip expires after six hours unconfirmed, and the time since the backup counted.

**Fix.** Minutes that were never judged do not count.

**Test.** `TestAnOldBackupStillKnowsTheUsualRoundTrips`.

**Cost.** A harmless rise during a long stop alerts too, as it does after a short one.
