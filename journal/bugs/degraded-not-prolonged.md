# `LinkDegraded` was not prolonged without a quorum

**Found by** an independent model, testing the running cluster.

**How it showed.** With two of three servers dead, Alertmanager resolved the alert while the link was slow.

**Cause.** The stand-in gave up unless an event had an alert.

**Fix.** It counts degradations too.

**Test.** `TestAServerWithNoQuorumLooksAfterADegradationsAlert`.

**Cost.** None that was measured. No change of format.
