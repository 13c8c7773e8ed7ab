# An ended window silenced the same failure elsewhere

**Found by.** An independent model testing alerts and access.

**How it showed.** 600 unreachable paths at three vantage points stayed tagged by a window on one, and paged nobody.

**Cause.** A sealed window's tag was honoured for as long as the event lasted.

**Fix.** A window excuses nothing that is still open 15 s after its end, as for [unreachable paths](k032-window-silences-black-hole.md).

**Test.** `TestAWindowThatIsOverSilencesNoOtherVantagePoint`.

**Cost.** A change that was meant to last pages when its window ends.

**Attempts that failed.** None is on record.
