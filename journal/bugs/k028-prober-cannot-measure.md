# A prober that could not measure stayed online

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** With its sends filtered or its address gone, its routes stayed current. `--source` did not bind, a NAT that randomises ports made false events, and 6PE
hops were dropped.

**Cause.** The prober's own faults looked like a quiet or changing network.

**Fix.** Each makes the prober blind, which does not count as being heard. Behind such a NAT it looks for the old hop on other flows. See [Route ends](../route-ends.md).

**Test.** `TestAProberThatCannotMeasureSaysSoAndRecoversUnasked`, `TestTheSourceChoosesTheUplink`, `TestANATThatRandomisesPortsMakesNoEvent`,
`TestNullRoutesDoNotHideTheDefaultRoute`.

**Cost.** More probes behind such a NAT, where a pure rehash is not seen.

**Attempts that failed.** Discarding results while blind still let through a trace that began deaf.
