# A lone server could lose its last second in silence

- **Found by:** an independent model, reading the manual.
- **How it showed:** In a test, a server lost power, the end of its log was damaged, and it started without an acknowledged write.
- **Cause:** Receipts were synced a second late, on the grounds that peers know the rest.
- **Fix:** A server that is alone, or whose cluster has `--replicas 1`, syncs the receipt before it acknowledges. That is two syncs for each batch of writes in place of one.
- **Test:** `TestALoneServerNoticesDamageToItsLastWritesBeforeAPowerLoss`.
