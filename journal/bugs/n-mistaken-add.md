# A mistaken `servers add` stopped a lone server with bad advice

**Found by.** An independent model testing the operator's tools.

**How it showed.** The address was that of another cluster's only server. It exited, and advised starting with an empty directory.

**Cause.** A lone server stops when another cluster calls it a member, since that cluster's clients would come to it. The message assumed that it was meant to join.

**Fix.** It still stops, which costs time and no data. The message now says first that the data is whole, and how to take the mistake back.

**Test.** `TestAMemberThatFoundsAClusterOfItsOwnIsStopped`. It holds the stop, not the words.

**Cost.** The server is down until the address is removed and it is started again.

**Attempts that failed.** Stopping only for a cluster that counts it as a voter was rejected: a new server that was started without its peers would then acknowledge that
cluster's writes.
