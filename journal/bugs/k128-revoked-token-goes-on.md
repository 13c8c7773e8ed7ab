# K128: a revoked token still wrote, and its backup went on

- **Found by** an independent model testing alerts and credentials.
- **How it showed.** A request whose body came 0.4 s after the revocation made a new admin token. A backup sent 22 MB more, ten seconds later.
- **Cause.** A token was checked when the headers came, and then once a second by ending the call's context, which a backup did not look at within a shard.
- **Fix.** It is checked with the cluster again once the body is there, [when each write has its place in line](../write-order.md), and before each chunk of a backup. For a read it is checked before each answer or message goes out, against the catalog that the read has just confirmed.
- **Tests.** `TestACallThatBeganBeforeItsTokenWasRevokedGetsNothing`, `TestABackupEndsWithItsToken`.
- **Cost.** With a key, one more read of the catalog for each admin call, each entry that it makes, and each MiB of a backup. A backup ends if the catalog has no majority for 4 s.
- **Failed attempts.** None.

**Afterwards.** An independent model found that `Trace`, which counts as a write but answers with a route, was checked only before it ran.
It is now checked before its answer too: `TestATraceIsNotAnsweredOnceItsTokenIsRevoked`.
