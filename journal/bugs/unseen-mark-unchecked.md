# The scorer took `repair_unseen` on trust

**Found by** a model that reviewed the scorer.

**How it showed.** A planner that marked every undo would have lost nothing, and would have been held to fewer paths.

**Cause.** [The mark](repair-never-seen.md) only ever excused. Nothing compared it with the truth.

**Fix.** `false_unseen` counts the marked rounds of which over a tenth of the paths could show the repair. It fails a run, and such a mark excuses nothing.
The tenth is the slack that `false_undone` has for strays. A repair within 20 s of the paths' going home may be missed.

**Tests.** The cheat "says that it could not see a plain repair", and `TestARepairMayBeCalledUnseenOnlyIfThePathsHadLeftItsPlace`.
