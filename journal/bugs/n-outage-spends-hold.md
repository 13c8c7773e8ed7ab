# The cluster's own outage used up an alert's hold

**Found by.** An independent model testing the clients and connectors.

**How it showed.** A failure came back 15 s after its undo, while two of three servers were down for 70 s. On their return the alert closed, and opened again 11 s later.

**Cause.** The hold ran on the clock, even while nothing was probed.

**Fix.** An undone event's alert closes only once its shards have been watched without a break for the hold, or for two minutes if that is less.

**Test.** `TestTimeInWhichNothingIsProbedIsNoPartOfTheHold`.

**Cost.** An outage, or a new leader of the catalog, puts off a closing by up to two minutes. A pause or an absent prober does not.

**Attempts that failed.** None.
