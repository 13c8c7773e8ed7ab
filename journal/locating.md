# Locating an event

## The problem

On a network of FRR routers, a customer's failed port was blamed on a healthy core link, and headlines named the port by which probes came in.
The demo's cause changed nine times in 35 s. `located` stood at 95% meanwhile, since it passes if any of five suspects is near the fault.
So `placed` and `misplaced` came first. The old rule named the hop that most moved paths had left, and never hedged. Taken as sure, it was misplaced half the time.

## The choice

A hop names the link into it, and the hops before one address are one router. So the happenings that fit some traces can be listed.
Two things tell them apart: how many moves each leaves unexplained, and whether its hop still answers on other paths. The shards already knew the
latter, so the pool asks them, and no probe is spent. Probing the suspects was not tried: it would have changed what is found.

`internal/plan/locate` is a pure function of traces and those replies. It knows nothing of sites, so another planner can feed it.
Each theory's odds are a product of factors, one for each sign. A name is sure when the theories under which it is true have most of the odds.
That gives the coarser names without rules: a session and its only link cannot be told apart, but both are at one border.

The factors are a conditional logit with a ridge towards guessed values, fitted on 996 occurrences of drawn scenarios with seeds under 1000, all but two
of 30 vantage points. [fit.patch](locating/fit.patch) has the throwaway code that dumped the evidence and replayed it, in seconds for all of them.
`isRefusal` and `gainedSpare` were set without fitting, after trials on FRR. `oneDestination` is little more than its guess.

## Results

The target was 80% placed and under 2% misplaced. **Both are missed.** Unseen seeds 10003 to 10115 of 30 vantage points, by `eval`:

| Kind | Occurrences | Placed before | Misplaced before | Placed | Misplaced |
|---|---|---|---|---|---|
| `link_down` | 64 | 31 | 26 | 30 | 3 |
| `reweight` | 31 | 25 | 6 | 23 | 2 |
| `router_down` | 27 | 5 | 24 | 10 | 2 |
| `depeer` | 21 | 12 | 9 | 17 | 2 |
| `prefix_shift` | 18 | 13 | 9 | 15 | 0 |
| `blackhole` | 16 | 9 | 10 | 12 | 0 |
| `new_peering` | 9 | 4 | 6 | 6 | 0 |
| `link_up` | 8 | 2 | 7 | 4 | 0 |
| All | 194 | 52% | 50% | 60% | 4.6% |

"Before" is the old rule on the same runs, replayed and taken as sure. The replay judges only the round that is largest at the end, and the scorer the
largest at each poll. By the replay the new rule has 5 misplaced, not 9, so the tuning never saw nearly half of the errors.
Names changed 618 times before, and 87 now. Four occurrences had a wrong border.
Two unseen seeds of 60 vantage points, before `gainedSpare`, gave 12 placed and 1 misplaced of 16. No full-size scenario was run.

The ceiling is about 85%: 12 of the 194 had no event, and in 17 more the true place was not among the theories that traces show.
Much of the rest is ambiguous: two links with the same paths, or a router and the only link into it.

## What each change gained

By replay on the tuning seeds, whose number grew meanwhile. Counts are placed and misplaced.

| Change | Occurrences | Without | With |
|---|---|---|---|
| First fit, against the old rule | 294 | 176, 129 | 159, 11 |
| Signs that a hop answered late, and that paths left the AS, among others | 322, then 348 | 179, 11 | 219, 8 |
| A router that takes a border down counts for that border | 376 | 241, 8 | 247, 7 |
| Weighing again around the winner | 376 | 249, 8 | 247, 7 |
| A bar that falls from 100% to 80% with age, not 90% throughout | 376 | 247, 7 | 257, 8 |
| No sure router while one of its links is a quarter as likely | 432 | 299, 9 | 294, 9 |
| A link explains its other direction, and silence at a new hop | 990, then 996 | 671, 25 | 688, 26 |
| Final at 70 s | 996 | 694, 29 | 686, 21 |
| A sure name explains three quarters of the moves | 996 | 686, 21 | 670, 17 |
| `gainedSpare` | 996 | 669, 17 | 680, 19 |

A bar that ends at 85% gave 645 and 21 where 80% gave 688 and 26, and 90% gave 599 and 14: about seven right answers for each wrong one.

## What failed

- Asking the atlas whether an AS hides its hops in tunnels changed no count in 502 occurrences ([patch](locating/tunnels-from-atlas.patch)). The traces had said so already.
- Less weight for loops, or for early traces, gained nothing. Nor did a dozen signs, which were removed.
- Naming a router as sure for "it or one of its links" scored well, and on FRR blamed a healthy router for its failed port. It was given up for five placed.
- The fit trusted "no route had this link" too much. Stale imports put the simulator's spare links on some route. On FRR a failed peering was guessed to be a new transit.

## Being sure less often

The wrong answers were read once more, by replay on 233 occurrences. For speed, nearly all were of drawn scenarios cut to 12 vantage points, 8,000 destinations, 10,000 routers and 20 probes a second,
with events a tenth of their size and no repeats (seeds 5003 to 5163, step 4). A fifth had been recorded under the planner of switches. The counts are small, and the rules were chosen on them.

| Change, alone | Placed | Misplaced | Wrong border |
|---|---|---|---|
| None | 139 | 9 | 10 |
| Name only a link's far end, in an AS that shows three hops or fewer | 141 | 5 | 10 |
| The same, with two hops or fewer | 139 | 9 | 10 |
| Nothing is sure for 16 s | 139 | 7 | 9 |
| The same, for 34 s | 134 | 7 | 9 |
| A router no longer counts for the border that it takes down | 131 | 8 | 3 |
| Twelve traces at least | 134 | 7 | 10 |
| A bar that ends at 90% | 124 | 7 | 5 |
| **Kept:** the first, at an AS's edge only, with the 16 s and the router's | 133 | 2 | 3 |

On 96 occurrences of unseen seeds of the same size (5171 to 5231), `eval` then gave 62 placed, 3 misplaced and 1 wrong border. The earlier rules, replayed on 88 of those, had 4 misplaced and 4 wrong borders.
So the gain in borders held, and that in routers is not shown. **The target is still missed, both ways.** The factors were not fitted again, for want of runs.

## Rounds

A round used to be reopened by any emptied place that shared a key with it. Now it is not, if the roll call finds paths still on the link that had failed,
or if the new link had stayed in use then. That is the only change here that can affect what is probed. In the 28 unseen runs it never decided otherwise
than the old rule, so their reach is the same. A fault that empties the very same link still becomes a round.

In one of two runs of the demo, its event opened again 9 s after the undo, with one to four paths. Sixteen runs of `eval` on that scenario did not show it.
By the code, any emptied hop with the event's key could open a round, however few paths it had. Now it needs eight, or a twentieth of the event. That this was the demo's case is inferred, and not shown.

## Ports

A path that leaves by a port shows the far end's address. Guessing that from the numbering is unsafe: `.1` faces `.0` in a /31 and `.2` in a /30,
and the other is another link's. So the inventory keeps prefix lengths, `--through` checks a guess against routes, and it refuses where it would have said zero.

A window still covers an event whose cause is a guess, if three in four of its paths left the window's hop. That loses a page when a healthy port's
paths are moved by another fault. Trusting the guess would page for planned work whenever the guess is wrong. Neither rate was measured.

At first a hop that the paths *took* counted too, for the sake of the way back. On FRR a window on the transit port then hid the failure of the peering, just as it sent all traffic to the port that was about to be worked on.
Now that counts only once one of the window's own events has settled, since only then is the way back an event. The price is a page for work that only brings a link into use, unless the cause names that link.
