# A maintenance window silenced a black hole on the next router

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** Nobody was paged. An alert that came and went while Alertmanager was away told nobody either.

**Cause.** The last hop that answers is a suspect, so place alone excused the event. Alertmanager tells nobody of an alert that is already resolved.

**Fix.** Unreachable paths pierce a window, and each alert records who has not accepted it. See [impact](../impact.md).

**Test.** `TestUnreachablePathsPierceAWindowUnlessItAllowsThem`, `TestAnAlertmanagerHearsOfWhatCameAndWentWhileItWasAway`.

**Cost.** Work that cuts paths off needs `--allow-unreachable`.

**Attempts that failed.** None is on record.
