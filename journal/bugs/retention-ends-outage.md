# Retention gave the all-clear for paths that were still dark

**Found by** a tester, a model.

**How it showed.** With `retain_days: 1`, an alert closed on the second day of its outage. With the default it took a month.

**Cause.** The row that had the break was deleted, so the dark route was the first in the history, and passed for the usual one.

**Fix.** [A spell is stored](../stored-spells.md) with its usual route, in the checkpoint.

**Tests.** `TestOnlyOurOwnProbesBeginOrEndASpell`, `TestImportsRetentionAndReloadsChangeNoSpell`.
