# A router that began to refuse silent destinations paged nobody

**Found by** an independent model, on FRR routers.

**How it showed.** A customer drops pings, so its routes end in a gap at the border. The border then refused all 45 paths. There was no change, event or alert.

**Cause.** `route.Diff` takes whatever lies beyond a gap for something that the earlier trace missed.

**Fix.** A refusal or a loop there is a change if the gap was our own prober's, and no other route has always ended so at that router. The last test keeps out a firewall that rations its refusals, whose gaps fill in over time.
`route.Moves` gives such a change its zone. `Diff` is as it was, since entries of earlier versions and imports need that. The watch's probe with the highest TTL now has such a path traced.
The way back is silence, which is also what a ration looks like. So the panel traces those paths, and silence counts only once the router has refused none of them for 5 s.

**What failed.** Looking only at the last whole route left paths stored as dark for good after a loop, in 2 plays of 16: a trace that met the repair had ended in a longer gap.

**Test.** `TestARouterThatBeginsToRefuseSilentDestinationsIsAnEvent`, with two guards about rations.

**Cost.** It begins at cluster version 2.

**From an independent model's test of the fix.** A refusal that came again 20 s after its repair passed for the end of an unnoticed change, and was never shown. A break beyond a gap is now never taken for that (`TestSilentDestinationsThatAreSoonRefusedAgainAreShownAgain`).
It also showed the partial repair, a last hop that refuses at its own TTL, and paths counted as healed under a ration. The first is [its own entry](silent-customer-stays-dark.md).

**A last hop that refuses at its own TTL.** The site was that hop, which refused paths still cross. So the panel found them all in place, and five events in a row were dropped unshown. Such a path now counts as broken beyond its gap, and is looked at by a trace.

**Refusals that are rationed from the start.** The watch's check took the second's refusal, and the trace that followed found none. The prober now gives it that one.
An outage's paths that have yet to draw a refusal are checked, and not traced: each silent trace had read as a stay or a repair. The test is `TestRationedRefusalsOfSilentDestinationsAreAnEvent`.

**Left.** See [the design](../rationed-refusals.md#what-is-left).
