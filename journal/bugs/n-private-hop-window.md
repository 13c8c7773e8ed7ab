# A window on one vantage point's private hop silenced another's outage

**Found by.** An independent model testing the clients and connectors.

**How it showed.** ams and fra each had a gateway 192.168.1.1. During work on that of ams, all of fra's paths were refused, and nobody was paged.

**Cause.** A window compared addresses and names without asking whose they were.

**Fix.** A private address brings no event into a window. An event at the window's vantage points alone is covered anyway. A window on a private address, prefix or router is refused without a vantage point.

**Test.** `TestAPrivateHopIsAWindowsOwnOnlyAtItsVantagePoints`, `TestAWindowOnAPrivateHopNeedsAVantagePoint`.

**Cost.** A stored window with private hops and no vantage point no longer covers anything by them.

**Attempts that failed.** None.
