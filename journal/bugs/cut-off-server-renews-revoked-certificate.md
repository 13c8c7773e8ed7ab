# A cut-off server renewed a revoked certificate

**Found by.** An independent model that tested the operator's tools.

**How it showed.** A revoked prober was started with a new join token while one server of three was cut off. It sent no probe in the 100 s after the cut healed.

**Cause.** Renewal was admitted like a sync, by whatever the server last knew. The prober takes a renewal as proof that it is enrolled, and drops its token.

**Fix.** Renewal reads the latest record, so a server with no quorum passes the prober on to the next. Keeping the token was rejected: a prober that was replaced could take its name back.

**Test.** `TestAServerWithNoQuorumRenewsNoCertificate`.

**Cost.** Renewal needs a quorum. It is retried, probing goes on meanwhile, and a certificate lasts 90 days. A server of 0.3.0 still has the fault.
