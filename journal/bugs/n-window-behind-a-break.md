# A window on a router far behind a break silenced an outage

**Found by.** An independent model testing the clients and connectors.

**How it showed.** With work planned on a router two hops past it, a link failed, all 600 paths were refused, and nobody was paged.

**Cause.** A refusal's suspects are any five of the hops behind the break. Only the sampled paths were held to the rule that the first of those alone counts.

**Fix.** A suspect does not count if the sampled paths have it only further behind their break. The event's cause still does.

**Test.** `TestASuspectFarBehindABreakIsNotWhereAnEventIs`.

**Cost.** Planned work pages if packets are refused well before its router, and the event names no cause there.

**Attempts that failed.** None.
