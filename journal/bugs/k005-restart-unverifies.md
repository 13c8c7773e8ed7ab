# A restart turned verified paths into inferred ones

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** `changed` and `unchanged` became `inferred_changed`.

**Cause.** A new planner could overwrite any label.

**Fix.** The shard keeps each move with its proof, and takes none back. See [Facts](../facts.md).

**Test.** `TestWhatAProbeShowedIsNotTakenBack`, `TestNewLeadersWithNoPoolTakeNothingBackAndSeeTheUndo`.

**Cost.** About 315 bytes for each traced move while its event is open.

**Attempts that failed.** Accepting proofs from up to 30 s before the round falsely verified 71 paths.
