# Answering about 3 million paths without holding up the probes

## The problem

A shard is one state machine behind one lock, and it cannot apply results while a reader holds it. Acknowledgements are due in 50 ms,
and one answer may be 3 million paths with two routes each, due in 10 s. A client may also lose its server halfway through.

## Pages, not snapshots

A snapshot of a ledger would be consistent, but would be older than 10 s by its end for any slow reader, would pin memory for as long as that
reader likes, and would die with its server. So a list is a series of fresh reads, and a page token is only a position: shard, vantage point
and destination number. Those numbers are given in log order, so they mean the same at every replica. We did not build the snapshot.

The price is that a list is no single moment. A path is listed at most once, and is judged again when its page is written.

## Making it fast enough

`go test ./internal/lab/storebench -run '^$' -bench API/vps=40$ -benchtime 1x -cpu 8` streams the 75,917 paths that a core link moves at 40 vantage points,
through HTTP to the Go client. Single runs, on a 32-core AMD EPYC that other jobs kept busy.

| Pages | Predicted routes | Measured routes, read from disk rows |
|---|---|---|
| each hop as text, built on one core | 0.24 s | not run |
| each address once a page, built on one core | 0.18 s | 0.31 s |
| each hop as text, built on four | 0.22 s, 0.23 s | not run |
| each address once a page, built on four | 0.13 s, 0.09 s | 0.15 s, 0.14 s |

We had expected text to be several times slower, and designed the compact page for that before measuring. On one core it gained only a quarter.
It matters once the page is built in parallel, because text did not get faster then; we take that to be the one core that encodes and decodes it.
Scaled to 3 million, measured routes on one core come to 12 s, which is why a page is picked first and then written by four goroutines.
Both losers are still in the product: a request without `compact`, and `mostListers = 1` in `internal/query/paths.go`.

The CLI then became the slow end. It took about 5 µs of CPU to print a path as text and 20 µs as JSON, so it formats pages side by side too.

## The membership cursor

A follower needs each change to thousands of events' accounts. The first plan kept, for each stream, the bitmaps last sent, and sent the difference.
That is memory for each reader, and is lost with the server. Instead each account remembers which paths moved lately, by the shard's count of
applied entries, and the cursor is those counts. A server keeps nothing, and the stream is just that call in a loop.

Versions alone are not enough. A ledger fills while its event is still forming and hidden, so by the time the event is shown, the reader's cursor has
passed those changes. Each shard's part of the cursor therefore also says how far the reader had come in the catalog, and an event shown since then is
sent whole. With that rule switched off, `TestACopyOfTheMembershipStaysTrue` failed on its 24th random history.

## Which routes are current

The first version judged "heard in the last 10 s" by the cluster clock. The seeded cluster simulation showed that to be wrong in 8 of 100 runs: a server that restarts
with a slow wall clock resumes from the log's last entry, and the time spent down goes uncounted. Silence is now judged by `internal/replica/horizon`.

A route query waits for its shard alone, not for the catalog. The shard's own ledgers say whether a route is suspect, so a catalog between leaders
can make an event's id appear late, but cannot make a stale route current.
