# An event did not say that a shard's part was lost

- **Found by:** an independent model, reading the journal.
- **How it showed:** After `accept-loss`, an open event of 360 paths had 240, with no word.
- **Cause:** Only the roster knew of the loss.
- **Fix:** The shard logs when it went on. A round that it had not closed by then, or lacks, counts in `shards_lost`, and has no audit. A total that was final before the loss stays as it was.
- **Test:** `TestAnOldCopyClosesTheRoundsThatTheCatalogHasFiledOrDeleted`.
