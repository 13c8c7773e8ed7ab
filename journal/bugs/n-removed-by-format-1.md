# A path that 0.1.0 removed took an older route, and lists of the past were wrong

**Found by.** An independent model testing the store.

**How it showed.** After the upgrade, an import older than a removed path's last route became its route. Where 0.1.0 itself had taken one, `paths --at` disagreed with `route --at`.

**Cause.** Format 1 left the last route only in the rows, which applying an entry may not read. Listings took a route in memory, or the one beside a row, for the latest of its time.

**Fix.** While rows of format 1 last, the leader looks that route up, for imports and spooled traces, and puts its place in the entry. A vantage point's first listing of the past
finds the paths whose rows outdo their route. Listings read every day for those, and for any route from before the upgrade that has since been replaced.

**Test.** Those of `format1_removals_test.go`.

**Cost.** A new field in a shard's entries. Until the history of 0.1.0 has aged out, such imports read rows, listings of the past read more of them, and the first after a start
scans a vantage point's old rows. A route that 0.1.0 already took stays the present one until the path is measured.

**Attempts that failed.** Looking only for later rows missed routes that had been replaced since, and those of the same millisecond. A model's random imports and removals across an upgrade showed both.
