# Why the model did not take over

[The model](switches.md) did well enough as a listener to be tried in earnest. On a branch it gave every answer, one queue chose the probes, and the old triage, roll calls, inquiries and events were deleted.
**It finds more events in small networks, and we did not merge it:** at full size it breaks the fourth promise, and at any size it gives more wrong answers.

[`going-on/model.patch`](going-on/model.patch) is its last state, with its manual. `git apply` puts it on commit `b407afb`, and `npm --prefix web run build` then makes the page.
The sections below are in the order in which we learnt them. [The last decision](#the-last-decision) has the figures that settled it.

## What we knew when we chose

24 drawn runs of 30 vantage points, from seed 10003 on, with 168 occurrences. They are the runs of 32 that ended in the time that we had, which favours the cheaper ones.

| | The planner | The model, at its first whole version |
|---|---|---|
| Reached | 61.3% | 62.5%; the difference lies between −6.7 and +9.0 points |
| Mean `verified_120` | 0.56 | 0.62 |
| Undone within 20 s | 98 | 122 |
| `false_verified`; `false_events`; `false_undone` | 0; 0; 0 | 1,349; 10; 8 |
| `false_complete`; `wrong_current` | 0; 0 | 2; 1 |
| CPU seconds a run | about 45 | about 140 |

| Option | Why not, or why |
|---|---|
| Merge it | It gave more wrong answers, 32 of 167 stories failed, and a core link at full size took 25 cores |
| Drop it, and build the queue on the old planner | That planner has had 300 fixes and stays near 60%, since wider sites take each other's paths. The model matched it almost untuned |
| **Go on, on the branch** | Chosen. Its losses had causes that we could name, and none needed a rule about the order of events |

It merges when all tests pass, it gives no more wrong answers than the planner, it reaches no less at any of the three sizes, and it plans a core link at full size within four cores.

## After the first tuning

The same comparison at `a27a024` of the branch, on the 47 of 50 seeds whose runs ended in time: 320 occurrences. **The work since the choice gained no reach on unseen seeds,** though tuning seeds had shown about 75%.

| | The planner | The model |
|---|---|---|
| Reached; with the truth frozen | 61.6%; 60.3% | 62.2%; 58.4%. The first difference lies between −4.3 and +5.4 points |
| Recall of 0.99 at 120 s; precision of 0.99 | 214; 287 | 242; 267 |
| Prefix shifts, of 39; new peerings, of 14; routers down, of 42 | 18; 1; 22 | 10; 3; 28 |
| Mean `verified_120`; undone within 20 s | 0.56; 196 | 0.60; 227 |
| `false_verified`; `false_events`; `false_undone`; `wrong_current` | 0; 2; 0; 0 | 957; 23; 10; 1 |
| CPU seconds a run | 48 | 163 |

So the queue finds more, and precision and lapses give it back. On tuning seeds the causes were wrong merges, one switch serving two causes, and young switches that list unmoved paths for a few seconds.

- 20 of 173 stories fail, and six slow ones were left out of that count. Nobody has reviewed the stories that were changed or deleted.
- At full size the listing takes about 4 cores, the model 3.5 and the search 2. No such run has been scored, nor any paired run of 60 vantage points.
- A doubtful undo closes as no longer observable, and no score counts a wrong one. That can flatter `false_undone`.
- The audit vouches for fewer candidates than the planner's does, and the listing's memory has no bound.
- A settled event that ends makes no new event, and a route predicted through two switches can be wrong.

## After the second tuning

This time one loop ran the branch on 20 to 40 tuning seeds, and losses were counted by kind before anything was changed. That gain held on unseen seeds.
The branch has also gained BMP as evidence, discovery at a few probes a path, and a cap on every probe.

Both builds ran in turn on a quiet machine of 32 cores. Runs that the model did not end in time are left out of both sides, which favours its cheaper ones.

| | The planner | The model |
|---|---|---|
| 30 vantage points, `de0bbef`, 46 reporting seeds: reached, of 312 | 60.3% | 68.9%; the difference lies between +2.6 and +15.0 points |
| ... in its three batches | 69, 54, 65 | 82, 66, 67 |
| 33 of those seeds, 218 occurrences: reached; with the truth frozen | 134; 128 | 149; 135 |
| ... mean `verified_120`; undone within 20 s; placed; misplaced | 0.56; 134; 150; 10 | 0.59; 163; 164; 12 |
| ... `false_verified`; `false_events`; `false_undone`; `wrong_current` | 0; 2; 0; 0 | 135; 4; 2; 39, and one wrongly closed as unobservable |
| ... CPU seconds a run | 59 | 174 |
| 60 vantage points, `c7cd347`, the 7 of 24 tuning seeds that ended in 8 minutes: reached, of 54; false events | 35; 0 | 41; 3 |
| ... CPU seconds a run, over all 24 | 490 | over 1,500 |

Of the 50 reporting seeds one ran out of time. A bug in our script lost three more, and the other scores of 13.

**It still does not merge.** It gives more wrong answers, some stories fail, and a prefix shift at full size takes `eval` over 30 CPU seconds for each second. Three servers could not keep up with that.
The profile is flat. Hundreds of switches that no event explains are on, and each gets a listing, votes and a hunt.

| What could come next | For | Against |
|---|---|---|
| Keep background switches out of the listing and the search | It aims at the cost and at the false events together | Small true events start as such switches |
| Merge at this cost | Some nine points of reach | Users would need several times the cores, and get more wrong answers |
| Carry discovery and the cap over to the old planner | They hardly depend on the model | Reach stays near 60% |

We twice gave six or seven authors one machine and one planner. Landings kept breaking stories until tuning stopped, and a round of runs took 20 minutes.

## A wrong guess

We expected to merge it at once, and so cut the old parts out together, where the design had asked for one question at a time. That spared the bridges between old and new state.
But no part can now be merged or measured alone, and the first run at full size came after most of the code.

## The last decision

Only now did it run on real servers at full size, and that should have come first. `eval` waits for a slow planner. Probers, readers and the 30 s deadline do not.
Each run has three servers of 8 cores and one seed. [The entry on scale](model-at-scale.md) has the method.

| | The planner | The model | The model, with [budgets](model-budgets.md) |
|---|---|---|---|
| A core link: `reach_s` | 3.4 | 37 | 34 |
| ... memory, GiB | 9 | 18, and rising | 12 at 240 s, and rising by 1 a minute |
| ... `unaccounted_paths` | 0 | 5.8 million | 326,000 |
| The same through failovers: `reach_s`; `longest_pause_s` | 23; 9 | never; 38 | 33; 32 |
| ... `unaccounted_paths` | 0 | 68 million | 46 million |
| 84 tuning seeds of 30 vantage points: reached | 362 of 588 | 390 of 568 | 393 of 582 |
| ... runs with a wrong answer; runs that did not end in time | 8; 0 | 15; 3 | 25; 1 |
| ... CPU, over the planner's | 1 | 3.3 | 3.1 |

The last column's runs are of `39f07d57` and `36a72ef1`. [Stricter claims](claims.md) and more work on late decisions came after them, and were not measured this way.
On FRR routers the model was the better one: it passed two incidents that the planner failed.

| Option | |
|---|---|
| Merge it, and ask for larger servers | No run has shown a size that is enough, and its memory does not level off |
| Ship both, and choose by the network's size | Two planners, two meanings of the stored log, and three times as many runs with a wrong answer for small users |
| **Keep the planner, and carry over what needs no model** | Chosen. The listening model and its `replay` command left the product too, since nothing used them |

### What we would do differently

- **Run real servers at full size on the first day.** The cost came from stale imports, of which a full-size network has two million. Each crowd of them became a switch with a listing and a search. Small networks hardly show that.
- **Hand over one question at a time,** as the design asked. Undos, current routes and splits were each better under the model, and none could be merged alone.
- **Bound a cold start.** A new leader files 35 minutes of facts before it can plan, which took 30 to 55 s. The planner starts from its ledgers.
- **Expect the rules to come back.** The prototype had 186 lines. The planner built on it has over 26,000, where the one that it was to simplify has 18,400. Rules about the order of events went, and thresholds against noise took their place.
