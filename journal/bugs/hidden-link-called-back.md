# Paths on a detour inside a tunnel were called back

**Found by.** A tester, a model.

**How it showed.** A hidden link was left down after its window, which ended with "every path is back". `paths --not-back` lacked the customer whose paths are traced often, and `report` gave it 0.1 rerouted minutes of 3. A link that was drained first made no event at all.

**Cause.** A path was home if it showed its old hops. Inside a tunnel it always does.

**Fix.** Only the topology speaks for such a round: its paths are away while it is open, and presumed back once it is undone. A window also notes its hidden links as it begins, and compares them at the end.

**Test.** `TestNoStoryEndsInAnAllClearWithoutProof`. `TestAHiddenLinkThatIsLeftDrainedGivesNoAllClear`, `TestItsOldHopsDoNotShowAPathHomeFromADetourInsideATunnel`.
