# An outage during a reroute was silenced, or told as the reroute

**Found by** a tester, a model, on FRR routers, 2 runs of 2 each. The known issues `quiet-reroute-hides-outage` and `outage-told-as-reroute` were the same bug, with a bound of 20 s that did not hold.

**How it showed.** A core link was drained, and 90 s later a customer's server died. With a window on the link nobody was paged. With none, the outage was an update of the reroute's alert, named the core link, and was charged to it.

**Cause.** `bystander` dated the outage from the path's last trace that got through. A path that is only checked has none since the reroute began, so every outage "began with" it.

**Fix.** [The path goes by its break](../judged-by-its-break.md). Its trace gets past the link, so the link is cleared.

**Tests.** `TestEachFaultPagesOnceAtItsOwnPlaceWhateverGoesOnBesideIt`, `TestAQuietRerouteHidesNoOutageElsewhereThatIsLargeOrRefused` and `TestARoundIsSparedTheOutagesElsewhere`.
