# K136: the list of vantage points showed the old budget

- **Found by** an independent model that checked a record of clients' calls.
- **How it showed.** In 20 of 20 reads just after an acknowledged change, the list had the budget from before.
- **Cause.** It showed what the shard's leader had worked out at the prober's last call.
- **Fix.** The leader keeps only the prober's own limit. The list works the budget out from that and the rules that it has just confirmed.
- **Test.** `TestTheListShowsANewBudgetBeforeTheProberCallsAgain`.
- **Cost.** Nothing.
- **Failed attempts.** None.
