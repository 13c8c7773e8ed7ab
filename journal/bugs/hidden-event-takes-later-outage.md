# An event of the topology took the blame for a later outage of its paths

**Found by** a tester, a model.

**How it showed.** Planned work had a hidden link down, and 50 of its paths went dark at a customer. The work paged, and the report gave its link 35 dark path-minutes.

**Cause.** Such an event has no measured new routes, so any trace during it was taken to show what it had done.

**Fix.** It exists only where the IGP has a way round, so a trace that breaks off is left to the event that probes open for it.

**Test.** `TestAHiddenLinksEventIsNotBlamedForAnOutageThatTracesShow`.

**Wrong guess.** The first fix went by the event's `from_igp`. The report builds its rounds without that flag, and still had the 35 minutes. It now goes by the path's own routes.
