# A restore still raised a budget tenfold, and forgot some pauses

**Found by.** An independent model that tried to break [the first fix](restore-probes-paused.md).

**How it showed.** In three ways, each in silence. A vantage point that had gone back to a default of 20 probed at 196 a second. A pause from before the upgrade was lost. So was one whose prober came back after its standby.

**Cause.** Settings were compared, and not the budgets in force. What was set before cluster version 2 has no date, so it was never later. A vantage point is asked only until its first lease.

**Fix.** A remembered setting is taken if it lowers the budget in force. One with no date counts against another with none.
The catalog notes when a prober first calls a restored cluster. For a day every prober without the lease is asked, but only for what is dated before that. A `resume` is dated later, so no prober can undo it.

**Test.** `TestAReturnToTheDefaultBudgetAndAnUndatedPauseComeBack`. `TestAPauseComesBackThoughAStandbyCameFirst`, `TestOnlyWhatIsDatedBeforeARestoreIsKept`.

**Cost.** A pause that was set and lifted during the upgrade can come back from a prober that was away. `status` says so.
A standby at first also brought back a pause that had been lifted, as another model found. It is now heard only where it knows later than its vantage point's first prober (`TestAStandbyBringsBackNoPauseThatTheFirstProberSawLifted`).
If the lost cluster's clock was ahead, its last settings come only from the first prober.

**Attempts that failed.** Asking every new process, with no limit, would let any prober pause the whole cluster by restarting, for as long as that cluster lives.
