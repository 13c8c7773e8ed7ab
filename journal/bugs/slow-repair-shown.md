# The ways that a slow repair takes were shown as a failure

**Found by** the scorer, as `repair_events`. Fourteen of the 26 cases that were read were of this kind.

**How it showed.** Some seconds after a peering came back, its paths took a third way, looped or broke off. That opened an event, of up to 3,000 paths.

**Cause.** Whether a new event waited went by its first path alone, and by the last event that had moved that path, which was often a small part of the true one. The wait was 3 s.
And nothing asked where the paths had gone: a check finds a path off the site, whether it has failed or gone home.

**Fix.** Shards sample a forming event's paths for *hosts*, the open events that had moved them. If four in five have one, some are traced, and the event is dropped if they are home.
On the detour of a change that other ASes had to agree on, it also waits 20 s. Paths that stay away after such a drop are put to a roll call again.

**Tests.** Those of `hosts_test.go`.

**Cost.** A true failure of such a detour is shown, and pages, 20 s later, or 30 s while the host's paths are returning. If the host is mended meanwhile, the link's other paths get their event up to 40 s after that. [Figures](../undo-and-repair.md).

**Hosts that did not look slow.** A change that is found late seems to have come at once, so its repair got no wait. An event of a host's paths now also waits if nothing has failed: no link has lost all its paths, and no router drops them.
Loops wait 30 s there, and at that time three traces in a row that found paths home drop the event. The cost is that a true change of some of a detour's paths is shown some 20 s later.
`TestAThirdWayThatARepairGivesSomePathsIsNoEvent`, `TestLoopsOfALongRepairAreNoEvent` and `TestAnEventWhoseFewTracesAllFindItsHostsPathsHomeIsNeverShown` show those, and `TestALastingChangeOfSomePathsOnADetourIsShown` the cost.
