# An old copy of a configured list can still lift an exclusion

**Found by.** An independent model testing the second fix to configured lists.

**How it showed.** Any reload loads a refused old copy that has a fresh date. After a restore, a replaced copy can lift a network that the newest file has. Networks from
a doubtful copy stay excluded after it is corrected.

**Cause.** `listsync` judges which server's copy is newer by dates and by who loaded it, and each case has had a rule of its own.

**Fix.** **Open.** There was no time for a third attempt, which should look for one simpler rule.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** Digests alone, and then digests with dates.
