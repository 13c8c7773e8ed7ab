# K74: two restores of one backup shared an id

**Found by** two independent models, testing replication and the operator's tools.

**How it showed.** A backup was restored twice, and one server kept its directory from the first time. It was accepted, and either undid the restore
or left the replicas different.

**Cause.** The new cluster's id was drawn when the backup was made. Both clusters also had the same terms and indexes, so Raft took different entries for equal.
They shared the lineage of their credentials too.

**Fix.** `Restore` draws the id.

**Test.** `TestADirectoryFromAnEarlierRestoreIsNotServed`.

**Cost.** Only one server of a new cluster can be restored, as the manual already said. The others must start empty.
