# Some state was never freed

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A server held 11 GiB after 48 minutes at full size.

**Cause.** Nothing dropped addresses, the planner's `merged` and `varied`, a shard's `varying`, or the labels of removed destinations.

**Fix.** The new planner has neither map. A shard's sweep drops expired hops, and labels go with the events that needed them. Addresses are still never freed:
history refers to hops by number, and clients are promised that a destination's number never changes. Each costs a shard about 30 bytes.

**Test.** `TestAHopThatNoLongerVariesIsForgotten`, `TestARemovedDestinationKeepsItsLabelsAsLongAsItsEventsAreKept`.

**Cost.** Nothing.

**Attempts that failed.** Freeing addresses was not tried.
