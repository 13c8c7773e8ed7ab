# A mended silent customer stayed dark while another was refused

**Found by** an independent model, testing [the fix for refusals of silent destinations](silent-customer-refused.md), which caused it.

**How it showed.** Of 50 refused paths 48 were mended. The alert still read 50 unreachable 110 s later, and their next outage sent nothing.

**Cause.** Silence counted as a repair only once the router had refused no such path for 5 s, since a ration looks the same.

**Fix.** Silent paths are [checked side by side with one that is refused](../rationed-refusals.md). Each is also traced again at least every 20 s or so, as far as the chores' share goes.
Two more faults came to light. A trace spared the refusing hop once that seemed short of replies, and so never missed its refusal. And a new leader's panel got no vote from a path that was already stored as mended, so the event never closed.

**Test.** `TestSilentDestinationsAreBackThoughOthersAreStillRefused`, with and without a ration. The tester's two stories pass on real servers.

**Cost.** Twelve checks and two traces for each mended path. Under a ration the checks go on while the refusals do, within a tenth of the budget.
