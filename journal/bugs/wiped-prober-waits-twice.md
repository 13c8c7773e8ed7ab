# A wiped prober had no acknowledgement for 19.9 s

**Found by** an independent model, whose check laid the gap to a server's stop at 86 s.

**Cause.** That record was not kept. The same faults on the same build gave the same prober a gap of 18.5 s, which began long before the stop:

| Second | |
|---|---|
| 68.4 | The prober is killed, and started with an empty directory. It must wait out the old lease |
| 71.2 to 79.4 | Its shard's leader loses its connections, and leadership moves away and back, last at about 77 s |
| 85.3 | A server is stopped. The prober has its orders 0.3 s later |
| 86.9 | Its first results are acknowledged |

The last leader began the wait again, since the one before may have renewed the old lease a moment ago (`lease.NewWarden`). The check excuses a wiped prober for 9.2 s and some slack. The stop fell just inside that in this run, and came a second later in the first.

**Fix.** None in the code: the wait keeps two processes from probing at once. The manual had given it as 9.2 s, and now says that a failover starts it again.
