# A removed webhook's backlog could not be cleared

**Found by.** An independent model testing alerts and access.

**How it showed.** The old name stayed in `alerts`, and kept the shipped critical rule firing for three days.

**Cause.** Nothing compared the outbox's names with the configuration.

**Fix.** Backlogs are listed only for configured receivers. The notices are kept for their three days.

**Test.** `TestOnlyConfiguredReceiversHaveABacklog`.

**Cost.** Nothing.

**Attempts that failed.** Deleting them was rejected: a leader with an old or wrong configuration would lose pages.
