# A customer's dark minutes were counted nowhere

**Found by.** [The judge of pages](../../internal/lab/paging), in some plays of story 49. It came with [judging by the break](../judged-by-its-break.md), and was never released.

**How it showed.** During a reroute, a filter cut off most of its paths, and a small customer's hosts went down. `report` gave that customer 0 of its 2.3 dark minutes.

**Cause.** Whether a round is spared the outages elsewhere was decided twice. The round's sample, read without its cause, took the filter for the round's own and left out the hosts.
The spells, read with the cause, found most paths cut off elsewhere, and so left all of them to the round.

**Fix.** The sample decides. The spells go by its decision, and by the same place. That alone left 3 plays of 8 wrong, since a spell's usual route may be the round's detour.
So a spell is judged by the route that its path had before the round, at the cost of one more listing of those paths.

**Test.** `TestEachDarkMinuteCountsOnceWhateverShareOfARerouteIsCutOff`.

**Since then** a round [is always spared](reroute-keeps-large-outage.md), and there is no decision left to share.
