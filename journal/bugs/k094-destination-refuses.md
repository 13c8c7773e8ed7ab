# A destination that began to refuse stayed `reached` and current

**Found by** two independent models, one testing the prober and one playing cases from the field.

**How it showed.** Hosts got a firewall rule that rejects. After 883 refusals, all 20 routes were still `reached` and current.

**Cause.** A check said who answered, and not how. A refusal from the destination's own address confirmed the route.

**Fix.** A check's result says whether the probe was refused (`probe.Manner`). The expected hop answering in the other manner is a mismatch, in both directions and at any hop:
the shard doubts the route, triage traces it, and an inquiry does not take it for a stay. Late replies, and traces that come late or are set aside, are read in the same way.

**Tests.** `TestACheckSaysHowItWasAnswered`, `TestAHopThatBeginsOrCeasesToRefuseIsAMismatch` and `TestARefusalThatATraceOvertookStillRaisesADoubt`.

**Cost.** One more field in a result, and one more reading of the stored route for each check. A prober of 0.1.0 does not send the field, so only its traces see a refusal.
