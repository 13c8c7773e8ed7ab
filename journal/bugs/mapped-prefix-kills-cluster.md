# Removing one odd destination crashed every server

**Found by.** An independent model that tried to break the fixes of tables and lists.

**How it showed.** `::ffff:192.0.2.1/64` was added and removed. Each server panicked as it applied that, and again at its next start. No release had this: it came with the record of who wants a destination.

**Cause.** Its target is an IPv4 address, so its prefix of 64 bits was not valid, and never entered the index that the removal searched.

**Fix.** Such a row is refused. One that 0.3.0 stored is indexed as its one address.

**Test.** `TestAnIPv4AddressWithAnIPv6LengthIsNoDestination`, `TestAStoredLengthThatIsTooLongCanBeRemoved`.

**Cost.** Nothing.

**Attempts that failed.** None.
