# A flapping port paged twice

**Found by** a tester, a model, on FRR routers, 3 runs of 3.

**How it showed.** A customer's port went down and up every 40 s. After a few flaps there was a second event, and a second alert while the first still fired.

**Cause.** A round's site depends on whether its first trace beats the withdrawal: the border router refuses it, or the edge router does. The alert's claim knew refusals only by their router.

**Fix.** The claim keeps the destinations whose routes were lost, and the place that was blamed. A later event with both is the same outage.

**Test.** `TestAPortThatFlapsPagesOnceThoughItMakesASecondEvent`.
