# A webhook heard nothing when a further rule matched

**Found by.** An independent model testing the clients and connectors.

**How it showed.** It was told of 970 rerouted paths. A critical rule then matched a customer's 30 refused ones, and nothing was sent.

**Cause.** Only webhooks that were new to the alert were told of a rule, and 30 paths are too few for an update.

**Fix.** A rule that newly matches sends `updated` at once to its webhooks that know of the alert. The event is described anew for it.

**Test.** `TestAWebhookHearsOfEachRuleThatTellsIt`, `TestTheNoticeOfAFurtherRuleHasTheFiguresThatItMatched`.

**Cost.** One more notice for each rule of an alert, at most.

**Attempts that failed.** None.
