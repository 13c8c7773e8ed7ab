# IPv6's Packet Too Big was taken for silence

**Found by** a tester, a model. `trace --size 1500` over a smaller link ended as a gap, where IPv4 gave a refusal with code 4.

**Cause.** In IPv6 that is a type of its own (RFC 4443, 3.2), which the prober did not read.

**Fix.** It is a refusal with the code 255, and is `Barred` like IPv4's. Code 4 means a closed port in IPv6, and a new kind of stop would have changed every format. No refusal has been assigned 255.

**Cost.** A stored route that ended dark for this reason changes once, to a refusal, when its prober is upgraded.

**Test.** `TestPacketTooBigIsARefusal`.
