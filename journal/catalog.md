# The catalog decides nothing, forgets into rows, and says how old it is

## Grouping leaves the state machine

One log, replayed by `2690e64` and by `78dd322`, left an event `merged` in one and `undone` in the other. Reports now go to a pool at the
leader, outside Raft, and the log holds whole snapshots. Edits would be smaller, but each is a rule that two builds could read differently.

- A new pool first commits an empty entry. Without it, an entry of the last pool whose fate was unknown could land after the new one had read the events.
- An id that a shard has heard only from the pool may be given out again. Ids are real once they are in the catalog.
- The old queue of 32 reports dropped the next one, and a failed commit dropped all that it held. Now one call is under way, and its failure goes to the planner.

**Migration.** Shards' records name the events that the unapplied end of a format 1 log would make, so that end must be replayed by the old
grouping: 1,200 frozen lines. Asking for a clean stop first would not open a backup, or a crashed server. The first version numbered the
converted events afresh, which made the numbers depend on where a replica had last made a checkpoint. They now keep the old ones, and a test
wants the same bytes from three checkpoints that the release wrote.

## Watermarks

With one link cut, a server led shards from an old catalog. Making it yield when the catalog has no known leader is three lines, but misses a copy
that lags. So the test is a read of the catalog that has waited 2 s, and each server reads twice a second.

- Yielding is not enough when there is nobody to yield to, so the leader also withdraws leases. Sending a paused policy fails: probers take only
  newer ones. Ending the term would stop results being saved. Merely giving no orders leaves up to 6 s of them in hand.
- In 1,000 random seeds, a build without that withdrawal broke nothing, since yielding came first. It has a script of its own.
- That script then passed on the broken build too. When all lost the catalog, a leader yielded to a server whose last report still said that it was
  fit, and that one could not take over. Servers now say so after 1 s, and yield after 2.
- A server that had left the catalog with a read under way looked unfit for ever, and a shard never finished moving (1 seed of 300).
- An event's `Version` moves with every update, so a shard would always seem behind. `Revised` moves only with its round, end or leads.
- Scaling completeness by the shards behind would drop it to nothing for a moment at each new lead. Only shards with no ledger yet count for their share.

## Pushed against gathered counts

`journal/event-counts` at `a9ad64c`: one process, four shards and four vantage points a server, three copies, one open event, and 50 `GetEvent`
a second at each server. Two runs each, on six threads of a machine at load 60, so trust the counts and not the times.

| For each server, a second | 3 servers | 6 | 12 |
|---|---|---|---|
| Gathered: shard reads | 637 | 1,236 | 2,430 |
| Gathered: calls for reads | 0 | 151 | 451 |
| Gathered: read p50 and p99, ms | 3.6, 11 | 12, 34 to 65 | 109, 385 |
| Pushed: shard reads, all of them routine | 24 | 24 | 24 |
| Pushed: calls, from each server but the catalog's leader | 5 | 5 | 5 |
| Pushed: read p50 and p99, ms | 1.2, 8 | 6.5, 14 | 9, 69 to 83 |
| Pushed: age p50 and p99, s | 0.7, 1.2 | 0.7, 1.2 | 0.7, 1.2 |

The second gathered run on 12 servers ended in a refused read. Pushing wins, and gathering stays for filters and as the fallback.
The sums go through the catalog's log. Pushing to every server would grow as the square, two servers could disagree, and a closed event would have no
count to take to its row. What still grows with the cluster is the catalog leader's intake: 48, 119 and 261 calls a second, most of them the pool's.
`eval` gathers, so its completeness is about half a second fresher than a real cluster's.

## Rows

At `78dd322`, 30 days took 2.9 GiB and a checkpoint held the lock for 21 s. [The manual](earlier-figures.md#the-catalog-over-a-month) has today's figures.

- Applying an entry may not read rows, and rows scan only upwards. A summary of each 1,024 ids, kept in memory, serves pruning, searches by time and
  old cursors. Pruning by a range of ids alone would lose a link that has flapped for a month.
- An event leaves memory only when its count is final, which shows that every shard has closed it. So a new leader never needs rows.
- Freeing a removed destination's labels at once would change the answers about closed events. They go with retention. A destination removed from
  its vantage points one by one keeps them: no group knows that it was the last.

## The test that failed once

`TestDeferredPathsAreListedWithTheirReasonsAndTakenUp/zones` failed in 5 of about 100 runs at `78dd322`, under the race detector on two threads.
The planner hears of an exclusion when it next decides, but makes orders in between, so orders went out for a destination whose exclusion had
been acknowledged. A real prober drops those, and the test's does not. The leader now filters orders as it hands them out. With that one line,
the same commit passed 143 runs of 143. The test is unchanged.

It had a second cause, in the test. Its prober could be in the middle of a call when it was sent away, and then carried out those orders
after the link had failed. A path traced so is `changed`, and never `excluded`. With a pause of 120 ms put in at that point, 21 of 24 runs failed in just that way.
Sending the prober away now waits for its call to end.

## In the seeded simulation

Planners run as coroutines, and 3% of their calls to `Pause` last up to 60 ms while entries are applied. Reads go through the code that answers clients.
Only 43 rounds closed in 300 seeds, so a run now ends by bringing the link back: 265. Before the shards kept facts, 8 of 300 seeds had `revised_answers`,
and none has since. The first planner had `false_unchanged` in 15 to 19.

The second planner's first runs found a crash (a result before its map was drawn), flaps taken for balancers in 5 of 200 seeds, and leads claimed before
all their paths had a state. At `fe55c85`, with all four scores failing a run, 999 of 1,000 seeds pass, and 28% of routes read are served as not current.
Seed 830 still claims a lead too soon. Two seeds at `bfee75a` closed an event as undone after the link had failed again; they pass now, but no fix is known to be the reason.
Two of the checks were themselves too strict at first: a detour is not a closed event's once that has reopened, and an event whose next round is forming shows the one before.
