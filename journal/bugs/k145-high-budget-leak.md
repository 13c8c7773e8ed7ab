# At the highest budget a prober leaked 30 MB a second

**Found by** an independent model running the product at its stated limits.

**How it showed.** Under a budget of 100,000 a prober had 1.8 GiB after a minute, and discovery crawled.

**Cause.** A prober follows 32,767 packets at most, since a probe's number has 16 bits. One more pushed out the oldest without telling its job, which waited for ever.

**Fix.** A packet is pushed out only once it is answered or overdue. Until then the prober sends no more.

**Test.** `TestNoOrderIsLostAtTheHighestBudget`. The script now sees 278, 311 and 322 MiB.

**Cost.** A prober sends at most 32,767 packets in the time that it waits for a reply: about 45,000 a second in that script.
