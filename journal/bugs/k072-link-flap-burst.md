# A flap of the prober's own link put nearly twice the budget on the wire

**Found by** an independent model testing the prober, with a capture in a network namespace.

**How it showed.** After 1.5 s without carrier, one second held 549 probes under a budget of 300.

**Cause.** The budget counted a packet as gone when `sendto` returned. While the gateway's address is unresolved the kernel queues packets, and then lets them go at once.

**Fix.** At each step the prober asks the kernel how much its sockets still hold (`SIOCOUTQ`). The most packets that were held at any step of the last second count against this second.
Whatever leaves within one second was either sent within a second of the last of them, or held a second before that, so the sum bounds the wire. The same script now counts 294.

**Test.** `TestPacketsThatWaitInTheHostCountWhenTheyLeave`.

**Cost.** One system call a step for each IP version. While the host holds packets, and for a second after, the prober sends fewer.

**Not chosen.** Sending nothing until the queue is empty would let one dead destination on the prober's own subnet stop all probing for 3 s at a time.

**What remains.** Packets that a killed prober left in the kernel are not counted by its successor.
