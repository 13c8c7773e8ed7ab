# A rule on a silent shard's paths was never told, if another rule's alert had closed

**Found by.** An independent model testing the clients and connectors.

**How it showed.** One rule opened and closed an alert on 400 paths while a shard with 200 more had no quorum. When it returned, the rule on those paths matched and paged nobody.

**Cause.** A round that had had an alert could have no other.

**Fix.** A round has one alert under each rule. A rule that matches only after the closing opens another, and the closed one gets the whole figures.

**Test.** `TestARuleThatASilentShardHidIsToldAfterAnothersAlertHasClosed`.

**Cost.** A receiver of both rules hears of the event twice.

**Attempts that failed.** None.
