# A filter in the core was put at the customer's border

**Found by** a tester, a model, on FRR routers, 2 runs of 2, and the same with a small MTU.

**How it showed.** A core router refused a customer's HTTPS as "administratively prohibited". The event was "at our border with" the customer, so `where: [inside]` did not page.

**Cause.** Every refusal was read as a lost route, which may be lost anywhere ahead. Nothing read the ICMP code.

**Fix.** `Route.Barred` knows the codes that only a router with a route sends. The locator then treats it as one that drops the packets, and suspects nothing beyond. Alerts judge such a path by that router, whatever its event says.

**Test.** `TestARouterThatBarsPacketsIsTheirPlace`.
