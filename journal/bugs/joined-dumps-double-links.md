# Two routers' dumps in one file doubled every link

**Found by** a tester, a model.

**How it showed.** The next dump, of one router, opened events on healthy links.

**Cause.** Copies of an LSP were added up. So were those of an LSA.

**Fix.** Each counts once, by its highest sequence number.

**Test.** `TestJoinedDumpsCountTheNewestOfEachWordOnce`.
