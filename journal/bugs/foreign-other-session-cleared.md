# A router's other BMP session gave the all-clear

**Found by.** A tester, a model.

**How it showed.** The IPv4 session that showed a hijack broke, and the IPv6 one closed the alert.

**Cause.** A feed was named by the addresses of its router and peer alone.

**Fix.** A feed is one table, and `Findings.Lacking` says what its lack of a route proves. [Each victim, and each rule](../foreign-routes.md#each-victim-and-each-rule) has the design.

**Test.** `TestOnlyTheTableThatHadARouteShowsThatItHasGone`.

**Cost.** None is known.
