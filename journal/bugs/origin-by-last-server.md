# A sync took the last server's or table's origin

**Found by.** An independent model, testing the running server.

**How it showed.** With each router on two of three servers, an origin with 4 routes of 10 won, and a customer's prefixes lost their label. So did the last of BIRD's tables in one dump.

**Cause.** Each server and table chose a winner, and the winners overwrote each other.

**Fix.** `asn.Votes` counts routes, and a dump's tables add theirs. Servers cannot add theirs, since a router talks to several, and a vote among their winners is wrong too. So for prefixes with several origins they hand over the routes, under names that are equal at every server (`feed.Join`). That question begins at cluster version 2, before which no sync is applied.

**Test.** `TestEachRouterCountsOnceWhicheverServersItTalksTo`, `TestEveryTableCountsWithItsCommonestOrigins`.

**Cost.** Up to two more calls to each server for a sync, and a second table in memory while a dump is read. A million prefixes with eight routes each took 1.5 s and 111 MB, against 0.7 s and 41 MB (one run each, on a busy machine). A router that shows servers different source addresses counts for each.
