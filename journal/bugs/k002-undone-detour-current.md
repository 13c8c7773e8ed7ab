# An undone detour was served as current

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** With no fault, for 20 s and more after the event had closed.

**Cause.** One label for each event and path was record, work queue and proof of freshness, so a carried hop, a new label, a merge or a settling lifted the doubt.

**Fix.** A doubt is a record of its own, which only later replies on that path lift. [Facts](../facts.md) has the design.

**Test.** `TestAnUndoDoubtsEveryStoredDetour`, `TestNoLabelOrMergeMakesAReportedRouteCurrent`, `TestAnyOrderOfTheSameFactsGivesTheSameAnswers`.

**Cost.** Format 2. More answers are not current for a while, and a doubted path costs a full trace.

**Attempts that failed.** Doubting only an event's leads, and choosing by likeness which changes an undo concerns.
