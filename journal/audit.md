# The audit

## The problem

An event's estimate of missing paths summed over the sites that it had named, and most missed paths are at none. 31 of 228 occurrences vouched for over 0.04 more than they had.
During discovery, one had 2% of its paths and said "0 not found yet".

## The design

[The planner's page](../internal/plan/README.md#the-audit) describes it. The choices:

- **A stretch of a random order, and no draws with replacement.** Candidates keep growing, and a stretch gives a later one the same chance. It ends in a census, with an exact answer.
- **A martingale bound,** linear in the misses: `(3.7 + 2.0 k) / t`, where a path is drawn with chance `1 − exp(−t)`. It may be read at any time, and shards need only add counts and take the least `t`. A bound for one reading would start at 3.0.
- **The thinnest sample sets it.** An average over vantage points would be tighter, and wrong in a common case: all that is missing lies at one of them.
- **The counts are in the ledger,** so no reader needs a leader, and a closed round keeps them. Closing a round used to set its estimate to 0.

## What was tried

32 pairs of runs of 30 vantage points, 228 occurrences, each against the same build without an audit.

| Variant | `false_complete` | Reached ones that vouch for 0.99 | Reach, in points (95%) |
|---|---|---|---|
| None | 29 to 31 | 97% | |
| [One probe a look](audit/one-probe.patch), [up to 30% of the budget](audit/larger-share.patch) | 7 | 15% | −5.7 (−12.2, +0.9) |
| Every suspect hop, 5% | 0 | 4% | −6.1 (−12.4, 0) |
| **The same, paid from the share of verifying and chores** | 1 | 4% | −1.8 (−6.3, +3.0) |
| The same, with [that share cut to 30%](audit/smaller-rest.patch) | 0 | 2% | −3.9 (−8.8, +1.4) |

The chosen variant was the best of four, so it was tried again on 24 fresh pairs, seeds 3003 to 3095, now with random numbers of its own.
`false_complete` went from 17 to 0 of 174, and reach changed by −1.1 points (−5.1, +2.8). Every trial's change is below zero, so a small loss is likely.
No reached event vouched for 0.99, and the median one for 0.08. In three runs of 60 vantage points it was none of 17, with a median of 0.47.
On three real servers with four shards, an event of 4,800 paths vouched for 0.992 after its leader had been killed.

**One probe is no look.** The draw has a known chance, but one probe's chance of seeing a move is unknown. On seed 2051 a link's IPv6 side had moved to a parallel link.
159 looks at such paths found the last router in place, and 4 found a difference. So a look now asks every hop that may have been left, at several times the price.

**Late candidates.** The first version took paths that were drawn but not yet asked to be like those that had answered. A unit test showed it vouching for "at most 18" with 500 unseen. They now count as unknown.

**Stale imports outnumber misses.** In one run of 60 vantage points, some 500 looks that differed near an event were stale imports, and 3 were paths of that event. Nearly all the stale ones had no sibling route on their old link.
So a difference counts if it both leaves and joins typical hops, or else only if like routes bear out its old way.

**Who pays.** As a lane of its own the audit took the watch's surplus, and 21 of the 24 events that it lost were detected later.

## Why few events vouch for 0.99

That takes about `400 × candidates ÷ reported` looks, at the vantage point where that is most. The candidates outnumber the paths by far: 370,000 for 3,100 in one event, and 1.3 million for 113 in another,
since a zone's hops include busy links. Five percent of 30 small budgets is 4,000 probes in 80 s. So the aim of 60% cannot be met with these candidates and this share.
It needs narrower candidates, which the claim must then name, or the search's own probes drawn so that they count as looks. Neither was tried.
