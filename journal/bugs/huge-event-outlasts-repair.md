# An event of 23 million paths outlasted its repair

- **Found by:** a run on twelve separate servers ([`eight-times.yaml`](../twelve-servers/eight-times.yaml), seed 7209, 128 shards). One run.
- **How it showed:** The link was repaired at 147 s, and its event was still open when probing ended at 271 s.
- **Cause:** Not known. The guesses are below.
- **Fix:** None yet.
- **Test:** None. No small case shows it.

## Measured

| At | 150 s | 160 s | 180 s | 190 s | 200 s | 220 s | 270 s |
|---|---|---|---|---|---|---|---|
| The event's paths, in millions | 23.4 | 21.5 | 17.2 | 8.7 | 7.6 | 8.7 | 8.0 |

- So the planners noticed the repair within 13 s, and took two thirds of the paths out of the event. The pool did not close it.
- Only 0.02% of the paths had been verified, in the part that was read. Vantage points with 127,000 moved paths had from none to a few dozen.
- A planner called the pool every 0.21 s before the event, every 1.0 s from 150 to 200 s, and every 0.5 to 0.7 s after that. Most still decided every 0.11 s.
- The pool's server was idle for 7% of the time from 147 to 196 s. The pool did not move after 140 s.
- The looks' votes were not recorded, so it is not known which of the rules in `pool/returns.go` and `Pool.undo` held the event open.

## Guesses

**The likeliest is that too few looks gave a vote.** `Part.Look` counts a path as back only if it was seen off the hop, and a shard's first such look then needs a trace.
Here next to no path had been seen off it. And `returns.over` wants a recent vote of "back" from shards with half of the paths, which is dozens of shards, out of 40 looks a second in all.
While paths return, a shard asks mostly the few that it has seen away, so any of those that stay away for another reason weigh far too much.

The slow pool is probably needed too: a shard looks hard for only 2 s after it last heard that paths are returning.

## What did not show it

All are `eval` of one link on one seed, repaired after 25 s, with prompt planners and a prompt pool. Each closed within 10 s of the repair.

| Vantage points | The event's paths | Shards | `hop_cap` | Verified |
|---|---|---|---|---|
| 320 ([`wide.yaml`](../growing-with-the-cluster/wide.yaml)) | 183,000 | 8, 128 | 500 | 67%, 73% |
| 256 | 210,000 | 128 | 500, 128, 32, 8 | 30 to 50% |
| 256 | 210,000 | 8 | 8 | 39% |
| 128 | 1.9 million | 128 | 500 | 7.6%, and 0.4% at 30 probes a second |

So our first guess, that `hop_cap` divided by 128 starves the looks, is not enough by itself. Nor is having only 0.4% verified. That last case also closed within 10 s when the link was down for 122 s. None had a failover or a busy server. Next, record the pool's votes by shard, and try a pool that answers a second late.
