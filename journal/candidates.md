# The paths at no site

## The problem, and how we knew

Sites find the paths through a few hops. In 48 of 97 misses of small drawn scenarios, most missed paths were at none.
We logged what became of each such path: every check that differed, every trace, and its fate. On drawn seeds from 63003, with 30 vantage points:

- **Most had been seen.** A roll call or a survey had found them to differ, often five times over, and nothing traced them. Or they were traced, and filed as corrections of stale imports, since no key had them.
- **Their roll calls succeeded,** with cells such as "4 of 4 moved". Those were too slight for an event, and tied to none.
- **The survey aimed badly.** Without a key it asked a route's end and its middle, and gave up after two seconds of budget.
- **Nothing followed a zone** beyond its first hop and its own origin, and no other shard heard of it.

## The design

[The planner's notes](../internal/plan/README.md#candidates) have it. One queue of ranks replaces the survey's list, its allowance of blind looks, and the follow-up of single changes.

A rank's chance is learnt at three levels: its vantage point, its zone, and all zones of its sort. The share of the zone crossed is only where it starts. These are the checks of 20 runs, and the share that differed:

| Candidates | Checks | Differed |
|---|---|---|
| A moved origin, by a key | 11,900 | 20% |
| All of a zone at no site, and its origin | 16,800 | 7.5% |
| All of any other zone | 38,600 | 4.7% |
| Part of a zone, and another origin | 71,200 | 2.4% |
| The hops around a change | 63,300 | 1.8% |
| A moved origin, by another way | 139,300 | 1.9% |
| The routers and borders of the sites | 295,400 | 1.3% |

The other hops of the sites' ASes took 531,000 more. Their mismatches go to triage, and what they find was not counted.

## Which changes an event takes

We logged each traced change that no site had, with what it shared with each open event and the simulator's truth. These are pairs of a change and an event, in 19 runs. Changes that already looked stale, or that a key claimed, are left out.

| The change | That event's | Another's | Stale or background | Used |
|---|---|---|---|---|
| Leaves and joins its hops, to a moved origin | 1,796 | 111 | 150 | Yes |
| The same, to another origin | 381 | 118 | 45 | No |
| Changes ASes, to a moved origin, and leaves or joins its hops | 1,659 | 129 | 103 | Yes |
| The same, with neither, in one of its ASes | 170 | 57 | 55 | No |
| Takes another way through its AS (a later build) | 1,798 | 451 | 1,733 | No |
| The same, where like routes bear out the old way | 1,374 | 308 | 525 | Yes |

**So some stale imports are shown as `changed` by an event that did not move them.** The scorer leaves those paths out, so no score shows it. The last row has 26 such pairs in a run.

## What each step gave

Twenty drawn seeds from 63007 to 63103, with 132 occurrences. **They were chosen for their losses at no site,** which flatters every later row. "Found" is a `found_120` of 0.99 or more.

| Build | Reached | Found | Duplicates |
|---|---|---|---|
| `d2581d1a` | 80 | 91 | 95 |
| Ranks, kept mismatches and claims, with strays traced before all else (19 seeds, where the first row has 77, 86 and 88) | 75 | 89 | 90 |
| Strays yield to pressing samples, and [every like cell joins the event](candidates/adopt-every-cell.patch) | 82 | 101 | 50 |
| Only the cells that would have been dropped join it | 82 | 101 | 89 |

On 19 fresh seeds, 64003 to 64075, `5a62c746` against `bbbcbcd2`, which differ by this work alone:

| | Before | After |
|---|---|---|
| Reached, of 134 | 84 | 92: +6.0 points (1.4 to 11.3, resampling runs) |
| Found | 94 | 103 |
| Precision under 0.99 | 9 | 11 |
| Misses with low recall whose estimate was under 1% | 25 of 40 | 13 of 31 |
| Whole events whose estimate was over 1% | 7 of 91 | 16 of 101 |
| `false_complete`; `false_events`; `false_stays` | 0; 0; 0 | 0; 0; 0 |
| `false_changed`; `wrong_current`; `late_closings` | 0; 0; 3 | 2; 2; 9 |
| Mean `verified_120`; mean `claimed_120` | 0.55; 0.16 | 0.54; 0.14 |
| CPU seconds | 1,314 | 1,470 |

Both false changes were paths behind per-packet balancers that had passed a burst. A change that has a known balancer's hop, or only goes back to its earlier way, is no longer taken. The two `wrong_current` (64019, 64023) were not traced to a cause.
On the chosen seeds `late_closings` fell from 13 to 7, and `false_complete` rose from 0 to 1: a black hole whose paths its neighbour reported.
Ranks, kept mismatches and claims were not measured one by one. Each needs the others, since a mismatch that is neither traced nor taken adds nothing.

## Larger networks

Both comparisons are against `d2581d1a`, so they have the other changes to the planner too.

A router down, a new link and a changed weight ran together, with 50 vantage points and 250,000 destinations, on seeds 63001 and 63002. Five of six were reached before, and all six with `655bf21d` and the rule on balancers.
The changed weights were detected after 11.5 and 15 s, against 5.5 and 4.5. `false_changed` went from 0 to 1, and CPU seconds from 468 to 590.

`bad-day.yaml` ran once, on seed 62001, at `bbbcbcd2`. That is before events were grouped by their roots. **It was no better, and the shift was much worse.**

| | Before | After |
|---|---|---|
| Reached, of 5 | 3 | 3 |
| De-peering: `reach_s`; paths at no site | 51.5; 403 | 17; 244 |
| Shift: recall and precision | 0.988, 0.998 | 0.916, 0.809 |
| Peering: recall and precision | 0.989, 0.999 | 0.982, 0.993 |
| `false_events`; `false_changed` | 1; 15 | 0; 12 |

Between 45 and 60 s the shift came to report some 44,000 paths of another event, nine in ten by inference. Whether this work caused that is not known.
The run took 90 core-minutes and 18 GiB under a soft limit of 17, on a busy machine. Much of that time may have been collection, which was not measured.

## What failed, and wrong guesses

- **Tracing strays first.** A trace finds one path for some twelve probes. It starved the samples, and their losses grew by as much as those at no site fell.
- **Letting every like cell join.** It halved the duplicates, and swallowed whole events that began in the same AS. The losses to another event more than doubled.
- **Counting a check at all three levels.** A rank then gave up after six misses, which one with a third of its paths moved often has.
- **Listing 32 seconds of candidates, at 24 bytes each.** A run at full size grew to 18 GiB, and was stopped after 86 of its 165 s. It is now 8 seconds, at four bytes. The next run reached 18 GiB too, so that was not the whole cause.
- **Estimating the missing paths from the audit.** One stale import in a thin sample stands for thousands: 44,998 where 283 were missing. The ranks' own counts are used instead.
- **We expected the paths at no site to matter at full size.** In five runs of `bad-day.yaml` before this work they were at most 0.2% of any event that was shown.

## What is left

- **A large part at one vantage point** whose roll calls fail is traced path by path, which is too slow: 63071 `e5`, 63103 `e2`, 64035 `e5`. A new link needs four origins with the same old and new hop to make a wide site.
  [A patch](candidates/new-link.patch) counts them by the old hop alone, and traces new origins first. On the three seeds that prompted it, it reached 13 of 20 against 11, and one peering's precision fell to 0.75. It has not run at full size.
- **The audit vouches for little:** the median whole event claims 0.07. Its candidates are too many for a twentieth of the budget, as [before](audit.md#why-few-events-vouch-for-099).
- **A path that an event took by likeness stays in it** if another event proves to be the cause.
