# Pages had no bound in rows or bytes

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** `ListChanges` gave 29,990 rows for a `page_size` of 10, pages passed 4 MiB, a deep export stalled acknowledgements, and an HTTP/2 reader that paused
was cut off early.

**Cause.** A page was bounded by a count of paths.

**Fix.** A finished page is measured and cut, and a hold takes 16 paths at most. See [pages](../pages.md).

**Test.** `TestPagesOfChangesKeepToTheirSize`, `TestEveryPageFitsAndNoRowIsLost`, `TestAnHTTP2ReaderMayPauseAsLongAsAnyOther`.

**Cost.** An export of deep histories took 17 s in place of 16.

**Attempts that failed.** None is on record.
