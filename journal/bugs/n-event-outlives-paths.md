# An event outlived its paths, and said that it had moved none

- **Found by** an independent model testing the operator's tools.
- **Showed as** "150 paths moved" in the list of events, "0 paths moved" for the event itself, no paths, and no match for a label that it had hit. It took only quiet days.
- **Cause:** the catalog counted retention back from its newest event and the shards from today, so ledgers went first. Readers took a missing ledger for an empty one.
- **Fix:** each shard's push says from when it keeps rows, and the catalog prunes to the latest of those. Until it has, the shard refuses questions about such a round. An earlier round of an event that goes on is `not_found`. Paths in a final total that no ledger has, as after a salvage, count as missing.
- **Test:** `TestARoundGoesWithTheFirstOfItsLedgers`, `TestPathsThatWereCountedAndAreLostAreMissing`.
- **Cost:** questions that touch an expiring event are `unavailable` for under a second, once a day. Pushes and forwarded questions have a new field.
- **Failed attempts:** none.
