# K51: a leaving server led shards from a frozen, and then empty, catalog

- **Found by** two independent models, testing replication and the operator's tools.
- **How it showed.** While a server was being replaced, pauses and exclusions were ignored, history past 30 days was deleted under a retention of 90, and with a key the probers were turned away.
- **Cause.** Each group moved by itself, so the small catalog dropped the leaver first. Ten seconds later its copy was emptied, and the shards that it still led went on reading that.
- **Fix.** The catalog keeps a leaver while that is up and has a shard. One that was taken for dead goes at once, but does not empty its copy while it has a shard, and is taken back when it returns. A leader that has no word from the catalog lets no history expire.
- **Tests.** `TestALeaverStaysInTheCatalogWhileItHoldsAShard`, `TestALeaverThatWasTakenForDeadKeepsItsCatalogAndIsTakenBack`, `TestNothingExpiresByACatalogThatMayBeOld`.
- **Cost.** A leaver votes in the catalog until its shards have moved. While a lone server is replaced, both it and its heir must be up.
- **Failed attempts.** None. Having the leaver yield would not do: a lone server has no heir until the copy is whole.
