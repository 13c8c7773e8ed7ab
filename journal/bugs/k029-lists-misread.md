# Lists were misread in silence

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** `192.0.2.0,24` excluded one address, and a first row behind a stray character was dropped as a title.

**Cause.** The reader knew a few bad forms, and took all else for a label or a title.

**Fix.** Text that looks like an address, a length or a mask must be read, or the list is refused. See [lists](../lists.md).

**Test.** `TestNoRowIsDroppedInSilence`, `TestNoDressHidesAPrefix`.

**Cost.** A note that mentions an address must become a comment.

**Attempts that failed.** The first version passed the table of known forms, and failed the property test on `24|`.
