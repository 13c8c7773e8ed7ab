# The upgrade sent an unchanged list again

**Found by.** An independent model testing the operator's tools.

**How it showed.** A destination that had been removed by hand was probed again after the upgrade, if the configured list had a weight of 1 or a `# address,...`
header.

**Cause.** A list is known by a digest of what was read from it, and this release reads other labels from those files than 0.1.0 did.

**Fix.** A list that 0.1.0 remembered is also read as that release read it, and counts as unchanged if either digest matches.

**Test.** `TestAnUpgradeSendsAListOnlyIfItsFileHasChanged`.

**Cost.** Such a list keeps the labels that 0.1.0 gave it until its file next changes.

**Attempts that failed.** None. Going by the file's time was rejected: copying a directory changes it.
