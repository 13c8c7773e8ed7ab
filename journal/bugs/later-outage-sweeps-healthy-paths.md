# Healthy paths of a reroute were charged with a later event's outage

**Found by.** [The judge of pages](../../internal/lab/paging), in some plays of stories 1 and 44.

**How it showed.** During a reroute, its largest customer was cut off, as an event of its own. `report` gave up to 2.1 dark minutes to the reroute's other customers, who had none.

**Cause.** Between its own traces, a path follows what most traced paths did. The later event's paths left that outage to it, but those that it did not have kept it.

**Fix.** If most of the paths that went dark together did so in a later round, only that round's paths follow them. Under a filter, later rounds are also asked about the dark paths outside it, of which 1,000 at most are read.

**Test.** `TestHarmHasACourseInTime`, where another event lacks the rest.

**Left.** An outage that makes no event of its own, as in story 20, was [mended later](reroute-keeps-large-outage.md).
