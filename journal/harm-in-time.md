# Harm has a course in time

**The problem.** Real faults have stages, and a round had one harm. Against ping on FRR routers, `report` gave no dark time for one fault, and four times too much for two others.

| Option | Result |
|---|---|
| Store each path's course | Not built. Most paths are never traced, so there is little to store, and it needs a new format |
| Scale the shares of the traced paths, and split rounds by the event under which a trace was filed | 263 dark path-minutes for ping's 242, and 442 for 400. But 946 for 552 when a break moves, since two events counted the same paths. Headlines stayed wrong |
| Give each sampled path its own course, and split rounds by their ledgers | 226 for 236, 388 for 400, and 544 for 553. One run each. Chosen |

A course for each path serves labels, weights, headlines and rules alike. Ledgers are used because the planner files traces under the wrong event where two overlap.

**Between traces,** a path follows those that cross the same break (`digest/tide.go`). Each change lies between two traces, and is dated by the first like change that fits.
Paths with no evidence follow only if most traced ones went and none was seen to stay, or else one customer's repair would clear the rest.
Shares of recent traces were rejected on paper: the planner traces dark paths again and again, so they are no random draw.

**Cost.** No stored format changes. Servers ask each other one new question from cluster version 2. Until then, only the round's own routes are read.
An event of 3 million paths is still read by a sample of 2,000, with their histories, 1,000 more under a filter, and one listing for each of up to 64 later rounds that overlap it.
`BenchmarkFollow` times the arithmetic for such a sample: 32.9 ms, on a busy machine.

`BenchmarkHarm` times one whole reading of an open event of 3 million paths, at 400 vantage points, of which 150,000 are traced. A headline takes one, and each rule on outages one every 10 s.

| Truly dark | Counted | Time | Allocated |
|---|---|---|---|
| All | 3,000,000 | 110 ms | 24 MB |
| 10 | 10 | 123 ms | 37 MB |
| 15,000 | 14,928 | 174 ms | 71 MB |

These are means of ten, on three cores of a busy machine. The rows are in memory and the routes have four hops, so a real cluster takes longer. Closed rounds and overlapping events were not timed.
