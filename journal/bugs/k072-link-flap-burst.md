# A flap of the prober's own link put nearly twice the budget on the wire

**Found by** an independent model testing the prober, with a capture in a network namespace.

**How it showed.** After 1.5 s without carrier, one second held 549 probes under a budget of 300.

**Cause.** The budget counted a packet as gone when `sendto` returned. While the gateway's address is unresolved the kernel queues packets, and then lets them go at once.

**Fix.** At each step the prober asks the kernel how much its sockets still hold (`SIOCOUTQ`). The most packets that were held at any step of the last second count against this second.
Whatever leaves within one second was either sent within a second of the last of them, or held a second before that, so the sum bounds the wire. The same script now counts 294.

**Test.** `TestPacketsThatWaitInTheHostCountWhenTheyLeave`.

**Cost.** One system call a step for each IP version. While the host holds packets, and for a second after, the prober sends fewer.

**Not chosen.** Sending nothing until the queue is empty would let one dead destination on the prober's own subnet stop all probing for 3 s at a time.

**A successor.** Packets that a killed prober left in the kernel belong to no socket, so its successor could not count them, and they could leave in one of its full seconds.
This was found by reading. A new prober now sends nothing while any next hop that was unresolved at its start still is, for 4 s at most, and for a second after.
Linux drops such packets after 3 s unless `mcast_solicit` or `retrans_time_ms` is raised. `TestProbesThatAnEarlierProcessLeftInTheHostFillTheBudget` shows it.
