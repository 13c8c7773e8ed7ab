# An untracked network got another's all-clear

**Found by** an independent model, testing the fixes to searches on real servers.

**How it showed.** A capped sync tracked a /20, and left out another AS's /24 inside it, which was cut off. `route` of an address in the /24 gave the /20's route as current, and the page said "No."

**Cause.** [The stand-in](address-inside-prefix.md) went by the listed prefixes alone. The table of origins knew the more specific one.

**Fix.** A target stands in, or is offered as the nearest, only if that table gives both addresses the same longest prefix. Comparing their ASes would not do, since one AS may announce a part of its space through another provider.

**Test.** `TestNoTargetStandsInForANetworkThatIsRoutedSeparately`.

**Cost.** Two lookups. If a listed prefix is announced in parts, addresses outside its target's part are "not tracked", as in 0.3.0. A prefix that is asked about is judged by its first address.
