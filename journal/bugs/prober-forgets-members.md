# A restarted prober knew only servers that had been replaced

**Found by** a model testing as an operator.

**How it showed.** Two of three servers were replaced, and the third crashed. All probing stopped, though a majority was ready.
[Learning the members](prober-stranded.md) mended that only until a prober restarted: 0 probes in 30 s, against 2,720 now.

**Cause.** The members were only in the memory of the line to the leader. Renewing the certificate did not use them either, so by the code it would have expired after the last of `--servers` had gone.

**Fix.** `link.Members` keeps them in the data directory, for both. They are dropped if `--servers` changes, lest a prober that is pointed at a restored cluster go back to what is left of the old one.

**Tests.** `TestARestartedProberStillKnowsTheMembers` and `TestACertificateIsSignedByAMemberThatTheProberWasNotGiven`.

**Cost.** One synced write when the members change. A prober that is off while every server is replaced, or that loses its disk, still needs a new `--servers`.
