# At the upgrade an old copy of a list became the cluster's record

- **Found by** an independent model testing the fixes to configured lists.
- **Showed as** `config_in_force` 0 at the server with the right file. A reload with nothing changed then lifted an exclusion that had been added by hand.
- **Cause:** the first server to reach the catalog seeded the record from its memory of release 0.1.0, and the others' files were judged against that as if they had never been sent.
- **Fix:** such a record is marked as inherited. A later file that release 0.1.0 also sent takes it over, and sends nothing. A file that was edited
  during the upgrade removes only what left it.
- **Test:** `TestTheLatestCopyThatTheFirstReleaseSentIsInForce`.
- **Cost:** nothing. A server whose copy is taken over after it started shows `config_in_force` 1 until its next start or reload, like any whose copy is replaced.
- **Failed attempts:** none.
