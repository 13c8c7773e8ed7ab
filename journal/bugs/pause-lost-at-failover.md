# A new leader ignored a webhook's pause

**Found by** an independent model.

**How it showed.** A webhook answered 429 with `Retry-After`, and the next leader sent to it at once.

**Cause.** The pause was only in the leader's memory.

**Fix.** From cluster version 2 it is also stored with the alerts, under a checksum of the webhook's name and address.

**Test.** `TestANewLeaderHeedsAWebhooksPause`.

**Cost.** One write of the catalog for each such answer. A leader that dies before that write still loses the pause.
