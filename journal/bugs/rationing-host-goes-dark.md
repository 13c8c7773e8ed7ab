# A host that rationed its replies to UDP paged as an outage

**Found by** a model, as what was left of an earlier fix. We repeated it on a real server and prober, with a mock network.

**How it showed.** One host held 100 imported destinations, dropped pings, and answered one datagram a second. In 2 runs of 2, 99 or 100 of them went `dark`, and paged.

**Cause.** The prober learnt of a ration only from traces that had just drawn a reply. With imported routes, or after a restart, there were none.

**Fix.** Before such silence counts, the prober asks the nearest address that has just answered. One check shows whether it lies behind the same router, and three more whether it is short of replies. If so, the route ends in a gap.
The same story then had no dark path in 3 runs of 3, and other hosts that really died paged in about 22 s.

**What failed.** At first the other address had to have answered during the trace. A trace is about as long as the pause between two replies, so 13 and 15 paths still went dark.

**Test.** `TestASilentHostIsDarkUnlessItsOtherAddressesAreShortOfReplies`.

**Cost.** Four or five probes for each such trace. A host that dies beside a rationing one, behind the same router, reads as a gap. That was already so once the ration had been learnt.

**What remains.** If other sources take all of a host's replies, and [it drops TCP too](../another-way.md), the prober sees just what it would of a dead one. That is the known issue `rationing-host-goes-dark`.
