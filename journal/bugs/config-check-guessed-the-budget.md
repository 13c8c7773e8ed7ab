# `config check` refused a watchlist that was in force

**Found by** a tester, a model, who had raised the budget with `vantage-points set`. The packaged unit reloads only if the check passes, so not even an exclusion would have been loaded.

**Cause.** The check made an error of a budget that it can only guess, since it asks no server.

**Fix.** It warns. The cluster, which knows the budgets, still refuses a list that does not fit.

**Test.** `watchlist.txtar`, which used to ask for the error.
