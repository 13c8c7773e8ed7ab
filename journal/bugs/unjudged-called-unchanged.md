# Paths that no sample spoke for were called unchanged

**Found by** the scorer's `false_stays`. Of 76 such rounds that were traced, 53 had this cause.

**How it showed.** Moved paths ended as `inferred_unchanged`, mostly where events overlap.

**Cause.** A site lists every path that crossed its hop, but samples only its members. One that was believed to be on another event's detour, or that shows nothing beyond a hole, got the default state.

**Fix.** Such paths are `superseded`, unless a probe or another site reports them.

**Test.** `TestAPathThatNoSampleSpeaksForIsNotCalledUnchanged`.

**Cost.** No more paths are found: the answer only ceases to deny them. Those that truly stayed lose that label too.
