# An outage paged twice as the leader changed

**Found by** a tester, a model, on three real servers whose leader was paused or killed: 4 runs of 7. Release 0.5.0 has it too.

**How it showed.** One outage with no event opened two alerts for one rule. A hold later the second one closed, while the paths were dark.

**Cause.** The new leader read the state, and then the old leader's page was committed. `Advance` drops only a look that is older than the last, so the new leader raised the outage again. An event's id had kept that from happening to outages that have one.

**Fix.** `raise` does nothing if an alert that the look did not know of fires under the rule, and claims most of the paths. The next look pages for any that are left.
A first version went by any such alert, known or not, and broke `TestASumOutlivesTheStepWhoseAlertCarriesIt`.

**Test.** `TestAnOutageWithNoEventPagesOnceThoughTwoLeadersLooksOverlap`.
