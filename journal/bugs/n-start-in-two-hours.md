# `--start +2h` opened a window two hours ago

**Found by** an independent model testing the clients and connectors.

**How it showed.** The window silenced alerts at once, and ended as the work began.

**Cause.** The sign of a span was dropped.

**Fix.** A span with a plus is refused.

**Test.** `operate.txtar`.

**Cost.** None.

**Attempts that failed.** None.
