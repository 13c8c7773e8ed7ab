# The Go client's retries multiplied a flood tenfold

**Found by.** A tester, a model, at full size under four times the usual reads.

**How it showed.** One server had 1,300 `ListPaths` a second for about 130 that were offered. They filled its queue, so reads of one path were refused too, and the client's calls took up to 139 s.

**Cause.** Each refused read was sent again about once a second for three minutes, whatever the others did. While new reads keep coming, those add up.

Without the fix, the test below made 98,429 requests of 3,900 reads.

**Fix.** A client's reads share a budget: 100 retries at once, ten a second, and one for every five answers. A read whose turn is over 10 s away gets the server's refusal.

| Option | Verdict |
|---|---|
| A share of the first attempts, and no floor | A command makes one call, and could not wait for room at all |
| Fail as soon as the budget is spent | A program with a few dozen workers would fail, though it adds no load by waiting |
| A budget for writes and streams too | An import would lose parts, and their callers already bound how many are under way |
| **Queue for the budget, up to 10 s** | Chosen, and the only one built |

**Cost.** With over 100 reads refused at a time, some now fail that might have been answered minutes later. It has not been run at full size.

**Tests.** `TestRetriesAddLittleToAFlood` offers 130 reads a second for 30 s to a full server, and allows a fifth more requests. `TestSomeDozensOfReadsAllWaitForRoom` has 64 workers.
