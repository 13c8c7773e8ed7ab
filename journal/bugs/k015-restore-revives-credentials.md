# A restore brought revoked credentials back

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A token that was revoked after the backup worked again.

**Cause.** A backup cannot know what was revoked later.

**Fix.** A restore starts a new lineage, and credentials hold only in their own. See [Damage](../damage.md).

**Test.** `TestARestoreBringsNoRevokedCredentialBack`.

**Cost.** Every prober enrols again, unless `--keep-credentials` is given.

**Attempts that failed.** None is on record.
