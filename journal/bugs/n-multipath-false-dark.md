# One dead gateway of two made healthy paths dark

**Found by.** An independent model testing the fix for a dead gateway.

**How it showed.** Under a multipath route, an event had up to 300 paths unreachable where about 150 were.

**Cause.** The prober drops probes for a next hop that does not resolve, and asked the kernel which that was. With several, the answer could differ from where the packet
would go.

**Fix.** No destination behind a multipath route counts as stalled.

**Test.** `TestNoDestinationBehindSeveralNextHopsIsStalled`.

**Cost.** There a dead gateway again takes most of the budget from healthy paths. That is slow, and not wrong. It stays open as `multipath-starves`:
the kernel hashes a raw packet by a protocol number that a route lookup cannot be given, and learning each destination's gateway from the socket's queue costs the very probe that was to be saved.

**Attempts that failed.** None is on record.
