# A rule on an address missed its prefix's outage

**Found by** an independent model, testing the fixes to searches on real servers.

**How it showed.** The address lay in a listed /24, and had been removed as a destination, or was one at ams only. fra was cut off from the /24, and the rule never paged.

**Cause.** [The stand-in](address-inside-prefix.md) was dropped for all vantage points if any had ever tracked the address.

**Fix.** The filter then carries both, and each shard adds the target at the vantage points that track none of the addresses now. Adding it everywhere would be simpler, but would page for an address that is measured to be well.

**Test.** `TestATargetStandsInWhereverAnAddressIsNotTracked`.

**Cost.** Two more cached matches for such a filter. Not measured. A server of 0.3.0 ignores the new field, and so answers for the address alone until it is upgraded. The choice goes by what is tracked now, also for past events.
