# The paths that are not back depended on the size of a page

**Found by.** A tester, a model.

**How it showed.** The count and the export had 43 paths, and the page's table 536.

**Cause.** The traced paths of each batch spoke for its others. A small batch never had the 32 that this takes.

**Fix.** The round's own sample speaks for all, and a hash of each path's name picks those that are withheld.

**Test.** `TestWhatIsNotBackDoesNotDependOnThePagesSize`.
