# A failover that stalled for 200 seconds

## How we knew

No small run had stalled, nor had thousands of seeds of the cluster simulation. The first full-size run with a leader
kill (400 vantage points, 250,000 destinations each) did: from 87 s on, one vantage point had no result acknowledged
for 199 s, and at the end 180 of the 400 were offline. All three servers were up and answered `status` as ready.

## The cause

A path that crossed one of an event's leads, and has since left it, must still be in that event's ledger. A leader
remembers the changes that it saw. For those that its predecessor saw, it asked the history: which paths crossed this
hop when the event began? That reads the rows of every path traced since. It asked once for each new lead at each vantage
point, between taking its probers' calls and answering them. `perf` on the three servers put 45% of their CPU there.

Small runs hid it, since they have a few hundred traced paths where a full-size shard has a hundred thousand. `eval` hid
it, since it has no failover.

The same code also had a hole. It kept only the paths that now differ from their imported route, and so missed those
that had gone back to it. Two of five fault runs ended with 100 and 126 paths unaccounted for, most likely by that.

## Options

| Option | Verdict |
|---|---|
| Ask once for all of an event's leads | Not tried. Leads keep coming, and 180 events were open. |
| Put every path traced since into the ledger | Not tried. No reads, but the ledger would claim paths that crossed nothing. |
| Read each such path's history once, 256 paths every 100 ms, and index the hops that they left | Built (`internal/plan/legacy.go`). Such a path is mentioned late, by up to a minute at full size, but no prober waits for it. |

With the same load on each shard (50 vantage points on 2 shards, a 537,000-path event, the leader killed and later
paused), the longest pause was then 2.3 s. The old code was not run at that size.

## The lesson

One round of a leader is one loop: calls in, an entry committed, replies out. That makes batching free and the order of
decisions obvious, but any unbounded work in the planner is a pause for every prober of the shard. `longest_pause_s`
caught it and no promise score would have: nothing was lost, and the silent vantage points' routes are served as not current.
