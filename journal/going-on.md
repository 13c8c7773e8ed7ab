# Whether the model takes over

[The model](switches.md) did well enough as a listener to be tried in earnest. On the branch `next` it gives every answer, one queue chooses the probes,
and the old triage, roll calls, inquiries and events are deleted. **We go on with it, but it is not yet fit to replace the planner.**

[`going-on/next.patch`](going-on/next.patch) is that branch, with its own journal entries. `git apply --3way` puts it on this tree, and `npm --prefix web run build` then makes the page.
The patch goes when the branch is merged.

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

## A wrong guess

We expected to merge it at once, and so cut the old parts out together, where the design had asked for one question at a time. That spared the bridges between old and new state.
But no part can now be merged or measured alone, and the first run at full size came after most of the code.
