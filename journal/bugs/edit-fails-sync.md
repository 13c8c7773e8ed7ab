# Any edit of destinations made a running sync fail

- **Found by** an independent model, testing the running cluster.
- **How it showed:** Edits that came more often than a sync takes starved it.
- **Cause:** A sync once wrote over others' rows, so each edit ended its turn.
- **Fix:** A sync now changes only its own wants, so only a change of the origins, which it writes whole, ends its turn.
- **Test:** `TestASyncGoesOnBesideEditsOfDestinations`.
- **Cost:** A prefix that is added by hand during a sync may have two targets until the next.
