# K69: a lowered server `budget` never reached running probers

- **Found by** independent models testing the prober and the operator's tools.
- **Showed as** 294 probes a second after a rolling restart with `budget: 50`, while `vantage-points` showed 50.
- **Cause:** a leader sends the policy only when the rules' version rises, and the flag was no part of the rules.
- **Fix:** the servers' budget is logged in the rules. See [the design](../servers-wishes.md).
- **Tests:** `TestTheServersBudgetReachesARunningProber`, `TestUnequalServersGetTheLowestBudgetAndTheLongestRetention`.
- **Cost:** a field in the catalog's rules. A server that is down holds back a raise until it returns or is removed; `vantage-points set --budget` overrides that.
- **Failed attempts:** none.
