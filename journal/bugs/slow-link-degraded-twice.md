# One slow link had two degradations

**Found by** an independent model, testing the running cluster, in 2 of 6 runs.

**How it showed.** A minute with few probes blamed the link before the slow one. Later minutes blamed the right link, and both stayed degraded.

**Cause.** A degraded link stayed so while the probes beyond it were slow, even if another link explained them.

**Fix.** It counts as usual once another link accounts for those probes, and the probes of its own far end clear it. Its degradation then ends in two minutes. The first blame can still be wrong, and says "on or near".

**Test.** `TestADegradationEndsWhenTheNextLinkProvesToBeTheSlowOne`. `TestASlowLinkStaysDegradedBehindAnother` guards the opposite case. The cluster's run was not repeated.

**Cost.** One more pass over a degraded link's witnesses each minute.
