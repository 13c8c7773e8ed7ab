# K71: `prober --budget 1000` raised the budget above the default

- **Found by** an independent model testing the prober.
- **Showed as** far more than 300 probes a second in a cluster that showed a budget of 300.
- **Cause:** with no budget set anywhere the policy carried zero, which left the figure to the prober.
- **Fix:** `Rules.Policy` always gives a budget. Probers of 0.1.0 obey it as they are.
- **Test:** `TestAProbersCapNeverRaisesTheBudget`.
- **Cost:** whoever raised a budget this way must now set it in the cluster.
- **Failed attempts:** none.
