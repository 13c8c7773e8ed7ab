# Deferrals gave untrue reasons

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** `budget` was given to any unsure path, and `not_spreading` to paths that nobody had judged.

**Cause.** Both served as the state for whatever was left over.

**Fix.** Such paths are `inferred_unchanged`, or `superseded` for an import or a late trace.

**Test.** `TestAZonesOtherPathsGetAStateThatItsFateBearsOut`, `TestDeferredPathsAreListedWithTheirReasonsAndTakenUp`.

**Cost.** Programs that count those states see other numbers.

**Attempts that failed.** None is on record.
