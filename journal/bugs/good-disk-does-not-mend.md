# `status` went on asking for a disk that had been brought back

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** Two of a shard's three servers died and were removed. One came back, and the shard stayed lost, with the same advice.
- **Cause:** The one that returns cannot tell that its disk is the latest: it and the dead one may have committed more. The advice about the loss hid that wait.
- **Fix:** The advice names that server, and `--trust-disk`. It still waits, since going on unasked could lose acknowledged data.
- **Test:** `TestAServerThatIsBroughtBackIsToldHowToMendItsShard`.
