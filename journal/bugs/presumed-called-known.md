# A post-mortem called presumed paths known to be back

**Found by.** A tester, a model.

**How it showed.** "99% of its paths were known to be back", when 702 of 6,425 had been traced.

**Cause.** `Recovery.back` held both kinds, and nothing told them apart.

**Fix.** `Recovery` has `presumed` and its bound, which the command line, notices, the page and the post-mortem give. They also say if a shard has lost some paths. An imported route no longer passes for a trace.

**Test.** `TestARecoveryTellsThePresumedFromTheTraced`, and `TestPathsThatArePresumedBackAreCalledSo` in a browser.
