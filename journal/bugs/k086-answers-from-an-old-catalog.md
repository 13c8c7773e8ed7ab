# K86: filters and AS numbers came from an old catalog, under a fresh `as_of`

- **Found by** three independent models, testing clients, replication and a record of calls.
- **How it showed.** Just after a restart or a pause, a count by label gave 0 or 37,120 of 100,000. With no fault, 1 read in 40 to 400 had a hop's AS number from before.
- **Cause.** A read brought its shard up to date, and then looked up labels, origins, names and events in the local catalog as it found it.
- **Fix.** A question gets at a shard only through `answer.read`, which confirms the catalog beside it and counts it in `as_of`. A server that passes a question on confirms its own too, since it adds names to the answer. One that holds no catalog refuses.
- **Tests.** `TestNoAnswerComesFromACatalogThatLags`, `TestAnAnswerIsAsOldAsItsCatalogAndRefusedWithoutOne`.
- **Cost.** Each read asks the catalog's majority too, side by side with the shard's. Reads wait out an election in the catalog, and are refused while it has no majority. Status and metrics still answer.
- **Failed attempts.** None.
