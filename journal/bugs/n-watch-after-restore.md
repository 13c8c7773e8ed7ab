# `watch` never showed an event again after a restore

**Found by** an independent model testing the clients and connectors.

**How it showed.** It printed "still trying" every 2 s for good. A token that had ended would do the same.

**Cause.** It took every error for a passing one, and sent the refused cursor again.

**Fix.** It exits 1 with the server's reason if its cursor or token is refused.

**Test.** `TestWatchEndsWhenItsCursorIsRefused`.

**Cost.** It must be started again after a restore.

**Attempts that failed.** None.
