# An upgrade regrouped events

**Found by.** An independent model testing the operator's tools.

**How it showed.** A plain upgrade, or the restore of an old backup, gave other events. Midway through a rolling upgrade an event's routes could not be read.

**Cause.** As for [two builds and one log](k009-builds-disagree.md).

**Fix.** Format 1 is replayed by its own frozen rules, and a rolling upgrade is refused with a message. The finder's second script expects one, and so still fails.

**Test.** `TestALogInFormat1GivesTheEventsThatItsReleaseMade`, `TestARollingUpgradeIsRefusedAndCanBeTakenBackOrFinished`.

**Cost.** All servers stop for the upgrade.

**Attempts that failed.** None is on record.
