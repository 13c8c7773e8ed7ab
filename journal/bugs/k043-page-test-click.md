# The page's test failed now and then

**Found by.** CI.

**How it showed.** `TestPage` failed once. The output was cut, so the step is not on record.

**Cause.** The one failure that was reproduced: a click looked up a node, and used it after the page had replaced it.

**Fix.** The click finds and hits its element in one step inside the page. `.ci/run` now ends by naming the tests that failed.

**Test.** `TestPage`, repeated on a busy machine.

**Cost.** Nothing.

**Attempts that failed.** Clicking by position failed once too, as the page scrolled.
