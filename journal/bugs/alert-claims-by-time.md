# One alert took unrelated outages

**Found by** a tester, a model, on a mock network, 2 runs of 2 each. Pagers take no notice of an update, so each is a missed page.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two customers lost a path each at different routers, 10 s apart. The second was an update of the first's alert | A claim took any cut with no event from the 30 s before its page | A claim has only its own places | `TestTwoRulesShareAPageOnlyForOnePlace` |
| A router dropped 61 paths, one of them to a host that had paged two minutes before. That alert was updated | The host's alert followed the new event, since under its own rule it had all of that event's paths | An alert follows an event that began after its page only if the paths break where it said | `TestADeadHostsAlertDoesNotTakeALaterOutageOfAnotherRule` |

[The design](../judged-by-its-break.md) has the rest.
