# Three faults in the account of harm that are still open

Independent models found each on a running cluster. No fix was built.

**`silent-customer-refused`.** `route.Diff` sees no change from a `gap` to a refusal beyond it. Making that a change is not enough, by a reading of the code:
shards call `Diff` as they apply entries, so each use needs the cluster's version; a rationed refusal that the first trace missed would pass for an outage; and after the repair the refuser falls silent, which may read as `dark`.
A route would have to record that its silence had been put to the test.

**`round-trips-vanish`.** A round names its routes by the times of their traces. A repeated trace is kept only until the path's next repeat of that day, and its round trips go with it.
Keeping every repeat while a round is open would save the new routes' times, but not the old ones'. The last repeat before a change would have to be copied as the change is applied.

**`unreachable-list-differs`.** The listing sifts by each path's last route in the round, and the headline by [its course in time](../harm-in-time.md). Courses are worked out only for a sample, from histories.
