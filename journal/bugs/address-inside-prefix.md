# An address inside a tracked prefix was "not tracked"

**Found by** an independent model, comparing the page with the command line.

**How it showed.** With 240.0.102.136/24 tracked, a search for 240.0.102.77 found no path and no event, and `route` refused it. A rule on it could never match.

**Cause.** Filters and paths went by the probed address alone.

**Fix.** `standIn` gives the target of the most specific listed prefix, unless the address is or was a destination itself. Every filter and every question about one path uses it. A trace still goes to the address. It is now `withStandIn`, which mends two faults: [other networks](other-network-stands-in.md) and [rules](address-rule-misses-outage.md).

**Test.** `TestAnAddressInsideATrackedPrefixGetsThatPrefixsAnswer`, `TestThePageReadsAQuestionAsItWasMeant`.

**Cost.** Such a filter asks the shards once more, since only they know imported destinations. Not measured. Until cluster version 2, a prefix whose target was written out is not found.
