# `Retry-After` was ignored

**Found by** an independent model, testing the running cluster.

**How it showed.** A webhook that asked for 20 s was sent the notice again after 2.

**Cause.** Only the status was kept, and each subject rested on its own.

**Fix.** No subject is started until the pause is over. A new leader does not know of it.

**Test.** `TestAWebhookThatAsksForAPauseGetsIt`.

**Cost.** A webhook can put off its own pages by 10 minutes at a time.
