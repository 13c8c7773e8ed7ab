# Paths behind a dead gateway stayed current at a high budget

**Found by** an independent model testing the fixes to the prober, in a network namespace.

**How it showed.** With a budget of 1,000, 158 of 200 lost paths were `reached` and current after 90 s, and there was no event.

**Cause.** Packets that waited for ARP filled the socket's buffer, so the host refused sends on and off. An order that was partly refused ended with no result at all.

**Fix.** Only [a few packets](n-dead-gateway-starves.md) now wait for a dead next hop, so the buffer has room. And an order with any refused packet says so, which ends its route's being current, unless it is a check that got a reply.

**Test.** `TestAnOrderThatWasPartlyRefusedSaysSo`.

**Cost.** One refused packet leaves a route not current until it is traced again, and fails a requested trace with that reason.

**What remains.** An order that overlaps a spell in which the host refuses everything still gives no result. The vantage point is not heard during such a spell.
