# Two flaky tests of servers

**Found by** a run of CI at a load of over 200.

**A cluster that never became ready.** `TestAServerWithoutAQuorumRefuses` waited 90 s for its founding. A test's cleanup freed each server's port as that server stopped, while the others still called it.
If another test drew that port, its empty server was claimed by the dying cluster, and then rightly waited for it. That was reproduced by giving a new cluster such a port on purpose; the failed run itself kept no status, so this is the likely cause and not a proved one.
All servers now stop before any port is freed, and a wait that fails prints the status.

**An audit that came and went.** `TestAnEarlierReleasesDirectoriesOpenWhole` holds that an answer between two equal ones must equal them. An open event's audit is withheld while the pool is silent, so it can go and come back.
That one comparison now leaves out the audit's three fields when only some of the answers have it. The servers must still come to agree on every field.
