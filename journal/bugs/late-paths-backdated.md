# Paths that were hit late were dark from the start

**Found by** an independent model, testing the running cluster.

**How it showed.** A filter spread in three steps. `report` gave 569 dark path-minutes for ping's 387.

**Cause.** Every path's course began with its round.

**Fix.** Paths that join after a lull in the round's recorded growth are unknown until then. It now gives 378 for 386.

**Test.** `TestHarmHasACourseInTime`, `TestOnlyGrowthThatFollowsALullAndLastsIsAStage`.

**Cost, and what failed.** See [paging by outage](../paging-by-outage.md).
