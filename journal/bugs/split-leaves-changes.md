# After a split, changes name the old event

**Found by.** A tester, a model, on real servers, in 2 runs of 2.

**How it shows.** A link and a BGP session of one AS fail together, and their event is split. `changes` and `history` put the link's changes under the session's event. `paths --zones-of` gave 1,067 paths `superseded` and 1 `changed`, though all had moved.

**Cause.** `Report.TakePaths` passes on states and proofs, but each row of history keeps its event. Readers follow only merges. No fix has been tried.

**Test.** `TestAfterASplitAChangeNamesTheEventThatHasItsPath` is expected to fail.
