# A discovery spliced two routes when a change altered two parts of them

**Found by** an independent model testing the fixes to the prober.

**How it showed.** Hops 2 and 7 changed together. 21 of 636 first routes had one old hop and one new, and were not marked mixed.

**Cause.** A discovery [asked again](k095-discovery-straddles.md) only at a link that no other path had shown. Faster paths had charted the new links meanwhile.

**Fix.** Among the first 1,000 paths, a link counts as shown only if it was charted before this discovery began, and no other way to that hop is known. The later hop of any other link is asked again too.

**Test.** `TestADiscoveryThatStraddlesAChangeOfTwoZonesIsRealOrMixed`.

**Cost.** The first 1,000 paths take 18.4 probes each in place of 17.4.

**What remains.** Every discovery now [works so](k025-discovery-carries-hops.md). One can still splice if its new links had all been other paths' only ways before it began.
