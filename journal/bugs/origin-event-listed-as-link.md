# The report blamed a link for a change in the routes to an AS

**Found by** an independent model, testing the running cluster.

**How it showed.** The report by link listed "the link into" a hop that never failed.

**Cause.** `show.Link` looked for ports before it looked at the kind of cause.

**Fix.** The kind comes first.

**Test.** `TestAChangeInTheRoutesToAnASIsNotListedUnderALink`. It was not tried again on a running cluster.

**Cost.** None that was measured. No change of format.
