# A reroute was charged with a large outage elsewhere

**Found by** [the judge of pages](../judge-of-pages.md), in stories 20, 49 and 55.

**How it showed.** During a reroute, another fault cut off its largest customer, and made no event. The reroute's headline counted those paths, `report` charged its link, and two healthy customers got 3.6 and 3.8 dark minutes.

**Cause.** A round was spared the outages elsewhere only while they had under half of its traced paths. Otherwise it kept them all, since only its sample can tell of the paths that nobody traces.

**Fix.** A round is always spared them. The large one becomes a `digest.Rider`, which reads the same sample a second time, and speaks only for the paths through the last hop that nine in ten of its own cross.

| Who asks | Gets |
|---|---|
| Headlines and lists | The round's own harm |
| `report` | That, and the rider as a round of no event at its own place. It now places a round by its cause too |
| Rules on outages | Both, so that inferred paths still add up to a page |
| A rule on moved paths, in a window | The round's own, if rules on outages have found most of those paths elsewhere. Otherwise both, or nobody would be paged |

**Rejected on paper.** Sparing the round and leaving the outage to the stored spells. Those have only traced paths, and a report on the whole Internet leaves them out.

**What failed.** Story 55 stayed wrong while a report placed the round by its paths alone.

**Tests.** `TestARerouteIsSparedAnOutageElsewhereOfMostOfItsPaths` and `TestALargeOutageInARerouteIsChargedToItsOwnPlaceAndPaths`.

**Cost.** One more pass over the sample, in memory, for a round that has a rider.
