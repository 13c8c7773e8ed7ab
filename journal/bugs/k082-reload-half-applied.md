# K82: a reload with an error was half applied, or said to be in force

- **Found by** an independent model testing the operator's tools.
- **Showed as** new exclusions beside an old inventory, and `config_in_force` 1 for a file that would stop the next start.
- **Cause:** the file's reader and the API had different checks, and a reload did not check the `server` section.
- **Fix:** the two reported cases were already gone, since the inventory's reader and the strategy's flag check their values. But a negative budget, wrong peers
  or a missing key still passed. A reload now parses its own command line against the new file, and checks the result as a start would.
  A list that cannot be encoded is refused when it is read, and one that cannot be sent no longer holds up the others, though destinations wait for exclusions.
- **Test:** `TestAReloadRefusesWhatWouldStopTheNextStart`, `TestAnInventoryThatTheClusterWouldRefuseIsNotRead`.
- **Cost:** nothing.
- **Failed attempts:** none.
