# While a shard was down, a list was sent again and again

- **Found by** an independent model testing the fixes to configured lists.
- **Showed as** an acknowledged removal undone within 20 s. By the code, later parts never came, and the copies would in time have had every change of destinations refused.
- **Cause:** a part that was saved but that some shard lacked counted as failed, and each retry began at the first part.
- **Fix:** each part's entry moves on a count in the catalog, and does nothing unless the count is its own. So no part lands twice, whatever fails, restarts or sends the same file.
  A saved part counts as sent, and the rest then do not wait for the shards.
- **Test:** `TestNoPartOfAListIsSentTwice`, `TestTwoServersWithOneFileSendItOnce`.
- **Cost:** a new field in the catalog's entries. A list is in force once the catalog has it, even if a shard is down.
- **Failed attempts:** none.
