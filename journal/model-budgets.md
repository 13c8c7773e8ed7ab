# Bounding the model's work

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

At full size a prefix shift (drawn seed 3188) took `eval` 28 to 46 CPU seconds for each second, and rising. [The profile was flat](going-on.md).
We wanted 8 at most, a core link planned on 4 cores, and small runs at 1.5 times the earlier planner's cost. **The cost fell by about half, and none of those targets was met.**

Times are CPU seconds for one simulated second of the whole of `eval`, of which the simulator, the store and the watch take about 4.
They are from a 32-core AMD EPYC with a load of 70 to 400. Each is one run, and runs of one seed part ways within seconds.

## Counting what was done

| A second, 10 to 20 s into the shift | Before | With budgets |
|---|---|---|
| New facts that bear on a switch | 31,000 | 34,000 |
| Paths read by the listing | 167,000 | 85,000 |
| Paths that vote again because of news | 30,000 | 10,000 |
| Sheets published | 74,000 | 14,000 |
| Detours composed | 36,000 | 63,000 |

## What each step gained

Each row includes those above it. The changes within a row were not measured apart. The first four rows ran with counters built in.

| | Shift, 10 to 20 s in | Shift, 20 to 30 s in | Core link, 10 to 40 s in |
|---|---|---|---|
| Before | 28 | 38 | |
| Budgets for reading, publishing, voting again, news and new routes, and quicker lookups | 27 | 26 | |
| Detours from a sprawling book are sketched, without choices | 26 | | 14 (to 30 s) |
| A rising bar for new kins | | | 15 |
| **Barren switches infer nothing** | 14 | 17 | 11 |
| A fruitless kin has only barren switches, a sixteenth of its weight and no audit | | | 10 |

With barren switches the shift still rose to 26 at 90 s in, with 18 GB. The core link stayed between 10 and 14 through its undo, with 13 GB at 100 s.
It was reached in 6 s, as before, and its undo shown in 1.5 s. Two later bounds were not measured: 24 audits at a time, and 32 groups in an idle pile. Audits and piles had held 800 MB after 100 s.

## The cause

We began with budgets, and the search spent what they saved. The cause showed only when we listed one shard's kins by the paths that cross them.
That shard had 39 paths of the core link. It also had 480,000 in doubt and 60,000 inferred, for a kin of stale imports.
Such a kin starts at a spare link, and gains switches on the busiest links before it. Each guess there draws probes, and those find more stale imports.
These kins had 7 to 19 stays for each move. The true shift had at most 2.6, but that rose with time, so a weak true event may be given up too.

## What failed

- **Earning budgets by the decision.** It was to stop a late decision from making the next later. On real servers shards decided every 15 s, verified 2% of a core link where 31% was possible, and did not show its undo for 160 s.
  We take this for the cause. The search now carries on between late decisions, which has not been confirmed on servers.
- **Sparing a check that repeats its path's last word** ([patch](model-budgets/repeats.patch)). With the budgets it took a fifth off the stories' time. But 6 or 7 of 16 plays lost a failure that passes from one vantage point to another.
  That story seems to rest on the sieve favouring moves over returns.
- **Listing a router's ports again when a hunt grows** ([patch](model-budgets/ports.patch)). We guessed that the core link's other direction was found late. It gained nothing:
  the listing has all paths 2.8 s in. The ledger most likely holds them back, since paths that double a report wait 3 s. That is untested.

## Left to do

- **Reach may have suffered.** The shift's recall at 90 s was 0.955, against 0.987 in an earlier run. Nearly nine in ten of the paths missed at 120 s were moved by `RouteAt` and not reported. We suspect a starved backlog of the listing.
- A kin that is refused is no event, and its paths are not held. Small true events wait with the background.
- Memory still grows by 30 to 70 MB a second in the first two minutes. Neither mix nor `storm` was run.
- The budgets hardly bind in a small network, whose shards have two to four vantage points. Seed 3006 was stopped before the place where it had crawled.
- Only the bar for new kins and the late decisions have tests of their own.
