# One dead gateway of two made healthy paths dark

**Found by.** An independent model testing the fix for a dead gateway.

**How it showed.** Under a multipath route, an event had up to 300 paths unreachable where about 150 were.

**Cause.** The prober drops probes for a next hop that does not resolve, and asked the kernel which that was. With several, the answer could differ from where the packet
would go.

**Fix.** A destination behind a multipath route counts as stalled only where a lookup picks the same gateway as its packet: in IPv4, with a hash of addresses alone, which is the default.

**Test.** `TestADestinationBehindSeveralNextHopsIsStalledOnlyIfItsPacketsWait`.

**Cost.** In IPv6, or where ports are hashed, a dead gateway again takes most of the budget from healthy paths. That is slow, and not wrong. It stays open as `multipath-starves`:
the kernel hashes a raw packet by a protocol number that a route lookup cannot be given, and learning each destination's gateway from the socket's queue costs the very probe that was to be saved.

**Attempts that failed.** In those cases a lookup agreed with the packet for 16 to 19 destinations of 40, with or without naming UDP in it.
Sending with the probe's own protocol number was not tried: it would move half of such a host's paths to another gateway at the upgrade.
