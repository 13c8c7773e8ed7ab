# A second outage in one round sent no notice

**Found by** an independent model, testing the running cluster.

**How it showed.** A link died silently and OSPF rerouted. A minute later the detour dropped 285 paths for 70 s, and no webhook heard.

**Cause.** Rules went by a round's worst, so the first outage matched for as long as the round lasted.

**Fix.** A rule ends when its outage has been over for the hold, and fires again for the next.

**Test.** `TestEachOutageOfARoundIsTold`.

**Cost, and what failed.** See [paging by outage](../paging-by-outage.md).
