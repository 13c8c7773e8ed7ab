# Dark paths counted as back when others returned

**Found by** an independent model, testing the running cluster.

**How it showed.** Two vantage points' paths were mended, and the third's 80 stayed dark. The event read as having none unreachable.

**Cause.** They followed the others, and nothing traced them again.

**Fix.** Paths whose fellows have changed are traced, and hold their alert until then. After an undo, so do those whose end has not answered.

**Test.** `TestOthersReturnClosesNoAlertUntilItsOwnPathsAreTraced`, `TestAFewPathsThatDoNotAnswerAfterARepairHoldTheAlert`.

**Cost, and what failed.** See [paging by outage](../paging-by-outage.md).
