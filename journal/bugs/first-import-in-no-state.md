# A path that was first imported during an event had no state for a moment

**Found by** about one seed in 100 of the simulation's `newcomers`, such as 4848, 4917 and 4985.

**How it showed.** An old route across an open event's link was imported and acknowledged. Until the planner's next step the event said that no shard was behind, and did not list the path.

**Cause.** The shard lists a path at once when a late trace *moves* it onto a site. A first route took another branch.

**Fix.** First imports are listed in the same log entry, as `superseded`, from cluster version 2. The planner judges them afterwards as before. The check was not eased to allow the moment.

**Test.** `TestAFirstImportAcrossAnOpenRoundsSiteIsListedAtOnce`.

**Cost.** Each first record is compared with the sites of the open rounds, and each pack takes one search for each site. That was not timed. With no open round it is an empty loop.
