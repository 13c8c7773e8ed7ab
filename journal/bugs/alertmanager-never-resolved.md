# An Alertmanager that was away for an hour never heard of a closing

**Found by** an independent model, with a real Alertmanager behind a proxy.

**How it showed.** The alert went on firing there for three days, and `alerts` showed nothing owed.

**Cause.** Only openings were owed, and a closed alert was forgotten after an hour. That did no harm while alerts were valid for minutes.

**Fix.** An alert notes the Alertmanagers that have yet to accept its closing. It is owed to them, and kept, until it would have expired there. Alerts on degraded links had the same fault.

**Test.** `TestAnAlertIsKeptUntilAnAlertmanagerHasItsClosing`.

**Cost.** One more write for each closing. A server of 0.3.0 drops the note, if it leads meanwhile.

**Attempts that failed.** Noting those that had accepted it made every closed alert of an earlier release owed again.
