# What the search costs

## The problem, and how we knew

On real servers `bad-day.yaml` reached fewer events with [ranked candidates](candidates.md) than without, and [nobody knew why](full-size-runs.md).
Profiles of seed 66002 showed the planner out of time. The search ran inside every call for orders, and was a third of all of `eval`'s CPU.

We printed each event's ranks at an age of 50 s. One shard of the failed link had 780,000 candidates waiting in 37,000 ranks, and had checked 11,000.

| Cause | Sign | Change |
|---|---|---|
| Listing a candidate read its route | `consider`: 1,055 s | A position in the tree says which of a zone's hops a path crosses. The route is read when the path is checked |
| A rank that was empty drew from all the zone's paths. The whole zone's is nearly always empty, since a site has its paths, so the others filled up | `redraw`: 925 s | A rank draws its own paths, and only when it is among the first 16 |
| A check that differed counted as a hit, and 2% of imports are stale | Most classes had 2 to 3% of hits. A small event took 2 of 132 that it traced | A hit is taken back if the event does not report the path 6 s after its trace |
| All ranks were rated three times a second | `chanceWithout`: 175 s | Those behind the first 48 are rated every 3 s |
| All moved origins were read, though 55,000 of their paths waited with no hit | `comb`: 248 s | One route for each class, and three origins a second while no fruitful rank is short. An eighth of the full pace still took 15% of the planner on real servers |
| Every group's witness was looked up at every assessment | `Witness`: 237 s | A group remembers it until its origin is sampled again |
| Each group asked every site of the event whether that reported it | `BelievesMoved`: 109 s | It asks the account |
| A site with few errors was assessed every 30 µs for each of its groups | `assess`: 500 s | Every 100 µs, up to 5 s |
| Samples were picked for the time to the next assessment, which a busy server makes late | By reading. `eval` cannot show it | They are picked for as long as the last two were apart |

## What it gains

CPU seconds of `eval`, one run each, on a machine that was several times overloaded. *Mid* is `bad-day.yaml` with 50 vantage points, two shards and smaller events.

| Seed 66002 | Mid: search | Mid: assessing | Mid: all | Full size: search | Full size: assessing | Full size: all |
|---|---|---|---|---|---|---|
| Before | 107 | 96 | 501 | 1,972 | 500 | 5,530 |
| Listing by position | 59 | 99 | 443 | | | |
| And smaller draws, quiet sites, and asking the account | 43 | 52 | 390 | | | |
| And ranks that draw their own, hits taken back, and one route for each class | | | 405 | 654 | 116 | 3,488 |
| And remembered witnesses, a few of a stray's origin at a time, and triage's changes to claims | | | 339 | 661 | 211 | 3,983 |

From the fourth row on, new routes are cheaper too, which saved about 200 s at full size. The later rows have other changes to the planner as well, and their parts were not measured alone.
Shelving far ranks, the slower pace for origins and the longer picks came after the last row, and `eval` has not run them at full size.
**The last run at full size cost more than the one before.** Its machine was busier still, and its link had sites of the shift. So remembered witnesses have shown no gain there.

On real servers seed 66002 had reached one event of five. With the fifth row's changes to the search, cheaper new routes and a fairer loop, it reached all five, the last after 120 s.
On six small drawn seeds, 54003 to 54023, 29 of 46 events were reached with the third row and with everything, for 442 CPU seconds against 362.
`false_verified` was 1 in both, `late_closings` 1 against 0, and `false_unseen` **0 against 1**.

## Wrong guesses

- **That reading routes was the whole cost.** Without it the search was still a fifth of a run at full size. The cost was in listing at all.
- **That a budget of work would have hidden it.** `Decide` has one, but calls for orders have none.

Each change to the search draws other random numbers, and five stories failed along the way. Four had a cause that was there before:

- A border explained a smaller event that had begun 63 s *before* it. The long allowance is for parts that are found late.
- A return from a black hole was taken for a further move if its trace missed the site's hop.
- Where 4% of a site's paths stay by chance, groups lose their reports for a second or two as stays are found. More are now probed before that happens, and it is rarer: on 8 seeds of `TestSwapOfAHopThatABalancerAlsoUsesIsFound`, two instead of three have no moment without a gap in the first 10 s. [Keeping such stays from their origins](search-cost/stays-apart.patch) changed nothing.
- A few moves in a row had a site that was still in use report the origins that it had not sampled.

The fifth, `TestSilentDestinationsAreBackThoughOthersAreStillRefused`, failed on one commit in between and passed on the next. Its cause was not found.
