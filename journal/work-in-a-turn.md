# Work in a planner's turn

## The problem

Orders, the pool's answers and operators' calls all wait while a planner decides. A decision has a slice of 400,000 units of work or 40 ms, but only gathering, assessing, regrouping and the audit asked whether any was left.
[An import](bugs/import-stops-the-planner.md) showed what the rest could do, and [`why`](bugs/why-waits-behind-traces.md) that the calls had no bound either.

## Slicing

| Option | What became of it |
|---|---|
| Only make placing cheaper, by reading each route once | Kept, but not enough. It takes away the factor of the sites, and leaves the paths |
| Place only while the slice lasts | Rejected by reading. Sites come first and can use up every slice, so one traced latecomer would wait for as long as the planner is busy |
| A *stint*: the rest of the slice, or 10,000 units if that is more | Chosen. Small jobs are done at once, as before, and large ones a slice at a time |
| Keep a half-made part from one decision to the next | Rejected by reading. Its rows belong to a model that may be restarted, concluded or given to another event meanwhile |

A part is made anew for its latecomers, at a cost that goes by its size. So a piece is at least an eighth of the vantage point's members, and the whole import costs a small multiple of doing it at once.

Two other jobs were found by reading, and are now sliced. `Reconcile` held every lately stored route against every site each second, and an import stores many. It now picks the emptied sites first. `shed` rebuilt all of a site's parts at once.

## What is left

We had a build write down the stack at each pause of any turn that had run for over 300 ms. The run was the tester's: one shard of 4 million paths, a new peering, and an import of a million, on three cores of a busy machine.
The longest wait for orders was 3.2 s, against 17 to 19 s, and the longest decision took 1.0 s.

| Work | Its smallest piece | Why it stays |
|---|---|---|
| Assessing | One site, at all vantage points. It was most of the longest decision | It has [since been sliced](site-cost.md) |
| Writing a ledger | One event's accounts, as bitmaps | A lead counts only once every path has a state |
| Gathering, placing, reconciling | One vantage point | |
| The first atlas of a new leader that was not next in line | The whole shard | See below |

The pool's turn goes by events and sites, and not by paths. It was read, but not measured.

**A new leader with no atlas** still gives no orders until it has one (`new-leader-gives-no-orders`, `pending-when-starved`). Three ways were thought through, and none was built.

- Planning on an atlas without classes. Counting the hops was about a third of a drawing of 1.3 s, so the wait would only shrink, and the first inferences would be by origin alone.
- Giving routine checks meanwhile, whose replies nothing reads. Probers would have orders, and no change would be judged sooner.
- Pausing less often in a small drawing. That may pass the test of starvation, whose network is small, and does nothing for a large shard.

## Cost

During a large import, its paths are inferred some decisions later, and wait as `budget` until then. They are also found a vantage point at a time, so an old route can read as current for a little longer than the second that it always could.
A `why` at a planner that is busy for over a second is refused, where it used to wait.
