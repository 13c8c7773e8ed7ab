# A path whose old route was already broken could never be cut off

**Found by** two independent models, testing the running cluster: one on a mock network and one on FRR routers.

**How it showed.** A customer's firewall refuses pings, so its routes always end `unreachable`. A core router then dropped them all, or the customer's only link went down.
The event read "150 paths rerouted", `paths --unreachable` was empty, `report` had no dark time, and nobody was paged.

**Cause.** Four places each had their own test for "cut off", and three of them asked for an old route that was whole.

**Fix.** All ask `route.ReachOf`, which judges a route by where the usual one ends: as far, short, or not told.
A refusal with the usual code, from another address about as far away, is not told: it may be the same firewall's other port.

**Test.** `TestReachIsJudgedByTheUsualEnd` and `TestPathsThatAFirewallAlwaysRefusedCanBeCutOff`.

**What was tried.** A first version left untold every route that lacked only the firewall's refusal, since routers ration those.
That would miss the silent failure of the customer's own link. It is now untold only if the path has also moved elsewhere.

**Cost.** None that was measured. No change of format.
