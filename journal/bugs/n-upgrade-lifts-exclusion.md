# The upgrade lifted a network that had been excluded again by hand

- **Found by** an independent model testing the operator's tools.
- **Showed as** 1,700 probes to an excluded network, with `config_in_force` 1 everywhere. Under 0.1.0 it had left a shared file, one server had been reloaded, and it had been excluded again by hand.
- **Cause:** a server that had missed the reload took the difference between its memory and its file for a new edit. Release 0.1.0 kept no record of what the other servers had sent.
- **Fix:** a memory from 0.1.0 lifts nothing. The server warns, and `touch` with a reload lifts the networks.
- **Test:** `TestTheUpgradeLiftsNothingThatMayHaveBeenExcludedAgainByHand`. Two older cases expected the lift, which cannot be told from this one, and now expect the warning.
- **Cost:** a network that leaves the file during the upgrade stays until that reload. Destinations keep the old rule: one that was added again by hand in the same way is still removed.
- **Failed attempts:** none.
