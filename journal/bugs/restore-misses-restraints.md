# A restore still raised a budget tenfold, and forgot some pauses

**Found by.** An independent model that tried to break [the first fix](restore-probes-paused.md).

**How it showed.** In three ways, each in silence. A vantage point that had gone back to a default of 20 probed at 196 a second. A pause from before the upgrade was lost. So was one whose prober came back after its standby.

**Cause.** Settings were compared, and not the budgets in force. What was set before cluster version 2 has no date, so it was never later. A vantage point is asked only until its first lease.

**Fix.** A remembered setting is taken if it lowers the budget in force. One with no date counts against another with none.

**Test.** `TestAReturnToTheDefaultBudgetAndAnUndatedPauseComeBack`. The third way is the known issue `standby-hides-pause`.

**Cost.** A pause that was set and lifted during the upgrade can come back from a prober that was away. `status` says so.

**Attempts that failed.** Asking every new process would mend the third. But any prober could then pause the whole cluster by restarting, for as long as that cluster lives. A limit in time needs the time of the restore, which is not stored.
