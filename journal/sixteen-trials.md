# Sixteen trials at once

## The problem

One small change moves the share reached by a point or two, and it takes some thousand events to see that. Trying changes one by one is too slow.

So each seed was run twice: with a random half of sixteen changes, and with the other half. Every pair then speaks of every change, and least squares
tells them apart. That assumes that their effects add up. [trials.patch](sixteen-trials/trials.patch), on `70358674`, has the changes and the script that runs them.

## What each gave

280 pairs with 30 vantage points: `draw` 4003 to 4959 and 6003 to 6159, in steps of 4. They took 8 core-hours.
The figures are points, at seven events a run. One standard error is 1.1 for the first column, 0.9 for the second and 0.3 for the third.

| Change | Reached | At 95% | `verified_120` |
|---|---|---|---|
| **Sweep random unreported paths near a young event, with a quarter of the budget** | +2.4 | +1.3 | −2.2 |
| **Infer at a vantage point whose probes drew no usable reply, if nine in ten moved elsewhere** | +2.1 | +0.6 | −0.6 |
| **Samples press only at the vantage points that have the errors** | +1.6 | +1.9 | +0.3 |
| **Probe the paths in doubt before verifying the reported ones** | +1.0 | 0.0 | +0.1 |
| A lasting cell needs 3% of its paths moved, not 6% | +0.9 | +0.5 | −0.4 |
| **Believe a late move that joins any hop of the event's detours** | +0.7 | +1.7 | −0.1 |
| Three times the survey's blind looks | +0.6 | −0.9 | +0.5 |
| Probe every path of a site | +0.5 | +0.2 | −0.2 |
| **What the audit finds may start a roll call** | +0.1 | +0.7 | +0.2 |
| A black hole's traces wait for its samples | −0.1 | +0.4 | −0.1 |
| Refer a mismatch to its site, however unlikely its move | −0.1 | +0.8 | −0.1 |
| Six passes of the searches, for every event | −0.2 | 0.0 | −0.9 |
| Search the whole AS in the later passes too | −0.4 | −0.2 | −0.1 |
| Report at a chance of 0.9 | −0.6 | −0.6 | −0.2 |
| A third of the survey's weight | −1.0 | +0.5 | +2.3 |
| Probe paths down to a chance of 0.005, not 0.025 | −2.5 | −1.1 | −0.2 |

## Six of them on other seeds

[six.patch](sixteen-trials/six.patch) has those in bold. It was run against `75b90ebd` on 150 seeds that had no part in the choice: 3003 to 3599, in steps of 4.

| | Without | With | Standard error of the difference |
|---|---|---|---|
| Reached, of about 1,050 | 635 | 667 | 13 |
| Reached at 95% | 800 | 810 | 11 |
| Mean `verified_120` | 0.52 | 0.50 | 0.004 |
| False events | 15 | 13 | 4.5 |
| Runs with another wrong answer | 10 | 9 | 3.6 |

So they gain about 3 points, where the first table adds up to 8.

## What we chose

**We took five, and left out the sweep.** Three stories fail with all six, in 5 of 48 runs against none without.

| Test | What goes wrong |
|---|---|
| `TestALinkIsNotMendedByALaterDetourThroughItsSite` | A path is shown as `changed`, though no probe of it met the change |
| `TestABlackHoleBeforeSilentHostsKeepsItsPaths` | Only 30 of 900 paths are served as dark |
| `TestAHoleBehindAnAddedHopLeavesNoEventOpen` | An event stays open after its undo |

Without the sweep all three pass on their usual seeds. We have not found why it breaks them.

The other five were run against `20bb9403` on 150 further seeds, 7003 to 7599, in three batches.

| | Without | With |
|---|---|---|
| Reached, of 348, 326 and 350 | 214, 198, 196 | 227, 215, 215 |
| Mean `verified_120` | 0.54 | 0.54 |
| Runs with a wrong answer | 15 | 16 |
| False events; `false_undone`; `false_verified`; `wrong_current` | 11; 3; 2; 0 | 11; 6; 20; 1 |
| CPU seconds | 7,850 | 7,570 |

That is 4.8 points. The wrong answers fall mostly on other seeds with each build, and are too few to tell whether they rose.
`TestALinkThatFailsAgainSlowlyAfterItsDetourHadFailedIsReportedWhole` failed on one of its usual seeds with the five on that base. It passes on the base on which they landed, by chance: there it fails 3 of 40 plays, with them or without.

On the 50 reporting seeds, the whole build at `45feeb3e` reached 217 of 342 against 206 at `b407afb`, a difference of -1.2 to +7.6 points. With the truth frozen it reached 199 against 202.
It had 5 false events against 2, and 6 `false_verified` against none. That build has other changes to the planner too.

## What to try next

- Find the sweep's three faults. The first is a false proof, so it may be within reach of other probes too.
- Raise the chance below which a path gets no probe of its own, since lowering it did most harm.
