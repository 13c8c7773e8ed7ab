# A fault in the account of harm that is still open

An independent model found it on a running cluster. No fix was built.

**`silent-customer-refused`.** `route.Diff` sees no change from a `gap` to a refusal beyond it. Making that a change is not enough, by a reading of the code:
shards call `Diff` as they apply entries, so each use needs the cluster's version; a rationed refusal that the first trace missed would pass for an outage; and after the repair the refuser falls silent, which may read as `dark`.
A route would have to record that its silence had been put to the test.
