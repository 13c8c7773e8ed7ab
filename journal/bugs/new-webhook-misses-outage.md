# A webhook that was added during an outage was never told of it

**Found by** a tester, a model. Release 0.4.0 did not have it.

**How it showed.** After the reload the new webhook got neither the opening nor the closing. The same held for a degraded link.

**Cause.** A rule's receivers were read only when it first fired.

**Fix.** Each look compares the receivers of every rule that fires with those that have been told.

**Tests.** `TestAWebhookThatIsAddedDuringAnOutageIsToldOfIt` and `TestAWebhookThatIsAddedDuringADegradationIsToldOfIt`.
