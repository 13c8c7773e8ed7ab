# K80: a wiped server never rejoined if the server in its `peers` had left

**Found by** an independent model testing replication.

**How it showed.** It waited for the removed server for good, while two members kept calling it.

**Cause, fix and cost** are those of [K56](k056-first-server-of-a-grown-cluster.md): it now learns the members from their calls.

**Test.** `TestAWipedServerRejoinsThoughItsOnlyPeerHasLeft`.
