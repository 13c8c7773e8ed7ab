# A listing or an import failed with one server of three

**Found by.** An independent model testing the clients.

**How it showed.** `paths` failed if its server stopped before the first page. Without a key, a frozen server held an import for 60 s and then failed it.

**Cause.** A stream gave up at once until it had had a message. One attempt at a write had the whole minute.

**Fix.** A stream goes on if its server had just shown a quorum. A write's server is checked every 2 s, and left once a check has had no answer for 7 s.

**Test.** `TestAListingOutlivesAServerThatStopsBeforeItsFirstPage`, `TestAWriteLeavesAServerThatFreezesWithIt`.

**Cost.** A small request every 2 s beside a slow write.

**Attempts that failed.** The first fix took a check that failed to connect for a sign of life, which an independent model showed with a cut link.
Retrying every stream was rejected: with no server running, a command would take 30 s to say so.
