# A router's name left out its private addresses

**Found by.** An independent model testing the clients and connectors.

**How it showed.** `paths --through core1 --count` printed 0, and 50 with `--vp`.

**Cause.** They were dropped on purpose, so that the name would work without a vantage point.

**Fix.** They stay, and the call is refused without `--vp`, as for any private address.

**Test.** `TestARoutersPrivateAddressesAreNotLeftOut`.

**Cost.** Such a router needs `--vp`, or the name of a public interface.

**Attempts that failed.** None is on record.
