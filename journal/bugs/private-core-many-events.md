# One failure in a private core was an event for each vantage point

**Found by** an independent model, testing the running cluster.

**How it showed.** With private addresses in the core, one link's failure was several events. Each was under a rule's `min_paths`, so nobody was paged. In the story, 12 vantage points made 12 events.

**Cause.** A private address may be another router at each vantage point. So each had its own site, and the address was no key and lay in no AS. Nothing was left to tie the sites.

**Fix.** The routes say whether it is one network: it is if they leave the run of private hops by the same link. A change off such a hop then gives the young event a site at once, and a later failure there is its next round.
Sites whose runs merely share an address are tied only if they begin together, like two sites in one AS. Each vantage point still has its own site, so nothing is inferred at one from another's probes.

**Not built.** One site for all vantage points would have taken in every `192.168.1.1` there is. A mark with a scope would have changed what is logged.

**Tests.** `TestAFailureInAPrivateCoreIsOneEventForAllVantagePoints`, and `TestTheSamePrivateAddressInTwoNetworksMakesTwoEvents` as its guard.

**Cost.** Two private networks that share an address, and fail within 4 s, now share an event. An event may have 3,200 private sites, where the limit was 400. The simulator has no private addresses, so no score moves.
