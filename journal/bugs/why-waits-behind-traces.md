# `why` and `trace` hung behind the cluster's own traces

**Found by** a tester, a model. After a large repair `why` had no reply in 90 s, and `trace` ran for 76 s and then said that perhaps no hop answers.

**Cause.** A planner's loop took at most one waiting call in each turn, and a busy turn lasts 0.1 to 0.5 s. Alerts keep 16 traces under way for each vantage point, and each asks the planner again every 100 ms, so up to 1,940 calls waited.
An operator's went to the back, and no call had a deadline.

**Fix.** `server/tasks.go` has one queue for operators and one for the rest. Both are served after each part of a turn, the operators' first, and each for 10 ms at most. A call that is not taken within 1 s is refused with `resource_exhausted`, like any read.
`trace` asks again until its 20 s are over, and then says which it was: no reply, or a busy planner. It ends after 24 s even if a server never answers, and the planner's part of `why` after 5 s.

**Tests.** `server/tasks_test.go`, in virtual time: the order, the bound on a turn, the deadline, and a task that panics.
In the tester's script, on one core with 12 million paths, the slowest `why` was refused after 1.4 s, and the slowest `trace` was answered after 6.3 s. Before, `why` took 23 s or had no reply in 35 s.
