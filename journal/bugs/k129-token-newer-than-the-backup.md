# K129: after a restore, a token newer than the backup read status and metrics

**Found by** an independent model testing alerts and access.

**How it showed.** A token was made after a backup and then revoked. The restored cluster answered its calls for status and metrics, and could not revoke it.

**Cause.** Those calls must work without a quorum, so they admitted any well-signed token that the local catalog did not know to be bad.

**Fix.** It went with format 2. Tokens name their lineage, which a restore ends. With `--keep-credentials`, a token that is not on record is admitted to those calls only while
the other servers cannot be asked. [K74](k074-two-restores-share-an-id.md) gave each restore a lineage of its own.

**Test.** `TestARestoreBringsNoRevokedCredentialBack`.

**Cost.** Credentials must be made again after a restore.
