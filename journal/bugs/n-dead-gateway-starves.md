# One dead gateway nearly stopped the probing of all other paths

**Found by** an independent model testing the fixes to the prober, in a network namespace.

**How it showed.** Two thirds of 300 paths went by a gateway that ceased to answer ARP. The others got 4 probes a second in all, and waited up to 97 s against a bound of 22.

**Cause.** The [fix for a flapping link](k072-link-flap-burst.md) counts the packets that wait in the host against the budget. Those for a dead next hop wait 3 s each, and took all of it.

**Fix.** When the count of waiting packets passes a sixteenth of the budget, or 64, the prober asks the kernel for each packet's next hop. If that is still unresolved
the packet is lost on the spot, as it would be in a full queue. Those that do wait keep the kernel asking, and still count. The healthy paths now get 99 probes a second, and wait 12 s at most.

**Tests.** `TestADeadGatewayLeavesOtherPathsTheirShareOfTheBudget` and, on the real kernel, `TestOnlyDestinationsBehindADeadNextHopAreStalled`.

**Cost.** A library, `vishvananda/netlink`, and a route lookup for each packet while a next hop is dead. Most probes sent during a flap are now lost, where they were late.
A prober that may not use netlink keeps to the budget, but starves as before.

**Not chosen.** Counting waiting packets exactly. Each would still cost three seconds' budget.
