# A new key's `admin.token` was refused on a cluster that had been restored

**Found by.** An independent model testing the operator's tools.

**How it showed.** After `init` and a restart with the new key: 'the token "initial" was made before the cluster was restored'.

**Cause.** A key's first token is made with no cluster, so it has lineage 0 under every key.

**Fix.** A restore's lineage names the key that it was made under, and ends only that key's first token. That holds for a key made just before the restore too:
it may have been in use, and its token revoked, since the backup. A restore with no key ends every key's first token.

**Test.** `TestAKeyThatCameAfterARestoreHasItsFirstToken`.

**Cost.** Nothing.

**Attempts that failed.** None.
