# A fault on a detour was called mended when its paths went home

**Found by** the scorer, as `false_undone`. It was most of the known issue `undone-by-another`.

**How it showed.** A link failed, and then its detour. When the link was mended, both events closed as `undone`, and both notices read as an all-clear.

**Cause.** "Undone" stood for two things: that the paths are back, and that the fault is mended. No probe takes the detour any more, so only the first can be known.

**Options.** Asking for traces through the site [kept rounds open for good](../claims.md). Closing as `settled` would lose the event's id for its next round, and its detour would not be doubted.

**Fix.** The round closes as before, and is marked `repair_unseen` if most of its paths are an earlier event's that is ending too. The headline, the notice and the page say that its fault may last.
The scorer holds such a round to the paths that its fault still moves, and any other round to all, as before. A planted cheat marks a round that it closes too soon, and loses.

**Test.** `TestAFailureOfADetourThatItsPathsLeaveIsNotCalledMended`.

**Cost.** A fault that is mended together with the first is marked too. The mark is set from cluster version 2.
