# Routers' rations passed for a lossy link

**Found by.** A developer model, in [a quiet run at full size](../delay-and-loss.md#healthy-links-blamed).

**How it showed.** A healthy link was blamed for loss. Two routers behind it each left over two thirds of their probes unanswered, while no destination lost any.

**Cause.** A router's silence counts as loss if its vantage point asks it seldom. But hundreds of vantage points together can use up its ration.

**Fix.** Each shard also reports the loss of the replies that nobody rations, which are destinations' echoes. A link is no suspect if those are e⁴ times likelier at the usual loss than at the one claimed,
and also likelier than at the least loss that would be reported. Without the second condition, rations behind a lossy link would raise the claim until it cleared the link.

**Tests.** `TestManyRationingRoutersThatAreEachSeldomAskedAreNoLoss`, `TestALossyLinkIsBlamedThoughTheRoutersBehindItRation`.

**Cost.** Two numbers for each link in a report. A server of 0.3.0 gives none, and ignores them. On four fresh seeds of `degraded-links.yaml`, 39 of 40 faults were found before and after. Two healthy links were blamed on one seed, before and after too, and were not studied.

**What remains.** With UDP, or where no destination answers, no reply is safe from a ration. That is the known issue `healthy-link-blamed`.
