# A salvage that lacked a day of history gave the all-clear, and called the day watched

**Found by** a tester, a model.

**How it showed.** A damaged table cost a vantage point's history of one day, and `salvage` warned of it. The restored cluster closed the alert of three dark paths. `changes` listed none for that day, and said that probing had run without a break.

**Cause.** The break was only in those rows. And nothing but the warning knew that they were gone.

**Fix.** [Spells are stored](../stored-spells.md), so the alert stays. The salvage also adds an entry to the shard's log, which makes that day a gap with the reason `unrecorded`.

**Test.** `TestADayOfHistoryThatASalvageLacksIsNotCalledWatched`.

**Left.** Data from before cluster version 4 gets no such entry, since release 0.5.0 may have to open it. A day that comes from another copy, and may lack its latest rows, is only warned of.
