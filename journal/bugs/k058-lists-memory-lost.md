# K58: a lost disk, a restore or a reload cut short left the lists wrong

- **Found by** an independent model testing the operator's tools.
- **Showed as** a destination that had left the file tracked for good, and 720,000 of 800,000 paths after a wrong file was put back.
- **Cause:** the memory of a list was on one server's disk, and was written only after the last part.
- **Fix:** it is in the catalog, as for [K57](k057-restart-replays-a-list.md). Before the first part it is marked unfinished, with the members of both versions.
- **Test:** `TestOnlyANewerFileIsSent`.
- **Cost:** as for K57. A backup made by release 0.1.0 has no such memory, so the first start from it sends each file once and removes nothing.
- **Failed attempts:** none.
