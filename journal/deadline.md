# Keeping the deadline of pending paths

The fourth promise lets no path be `pending` for over 30 s. On real servers that kept up, `bad-day.yaml` with seed 67013 [left 26 so](full-size-runs.md#with-a-cheaper-planner-and-its-new-loop).
They lay in one event, which had taken in four others. The logs say no more, so we listed every way in which a path is pending, and closed each.

A path is pending in a ledger, or by crossing a zone of a change that has no fate yet.

| Way | Why it lasted | Now |
|---|---|---|
| A merge. As a round closes, the shard lists as pending the paths that were traced through its leads since the planner last looked | Any other closing gives them a last state. A merge passed them to an open round, whose planner had never heard of them, for good. This fits the 26: real servers save more traces between a decision and its commit than `eval` does | The merge itself makes them `budget`. No open round has a pending path, whatever its planner does |
| The same paths, or all those of an event that was merged before this leader had worked on it | They would now wait as `budget` instead | Every 5 s the planner takes up whatever a ledger has waiting and its account lacks |
| A new leader gave a change that was over 19 s old another 14 s | It was ruled on at 33 s or more | Only one whose deadline an outage has already passed gets its time again |
| Triage's steps each wait for a round of decisions, so a slow planner needed up to 14 s and two rounds | With rounds 8 s apart that is too late | Each round ends by going through the shard's own list. A change that could be late after two more such rounds and 5 s gets its fate at once |
| A change that triage never had, since its path was removed before the planner read it | Nothing ruled on it until an election. This was found by reading, and has no test of its own | The same list has it |
| A planner that is short of time kept searching, verifying and learning routes | Its rounds grew longer | After two gaps of 2 s in a row it leaves those out, until 10 s after the last. Samples, roll calls and the looks for a repair go on |

`internal/plan/deadline_test.go` has a test for the others, and each fails on the code from before.

## Choices

- **One long gap sheds nothing.** In three runs on healthy servers, one server had 13, 17 and 1 gaps of over 2.5 s, among 11,000 to 21,000. After a single stall, ruling on every change at once would call imports corrected before their event could be found.
- **Not taken: serving a late change as "deferred".** It would hold on any server, but only renames the state, and the scorer would no longer see a starved planner.
- **Not taken: having the log's rounds rule without the planner.** They would call changes `not_spreading` on no evidence, [as before](bugs/pending-while-the-atlas-is-drawn.md).

## Paths left as `budget`

The outside audit's check 4i wants no path of an event that is 45 s old to wait for probes, in a network whose probers can ask all their paths in 5 s. It failed on seeds 902 and 90419.
We played the audit's scenario in `eval` with 40 random elections, stalls and cuts, and printed what the planner held of each such path at the end. There were three causes.

| Cause | Seen | Fix |
|---|---|---|
| Some paths of an open event keep being found back, so it looks for ever as if it were being undone. Sweeps wait for the end of that, and so does all its work if about half of the looks are back | 3 seeds of 11, with up to 28 paths after 200 s | After 30 s of it the sweep goes on, and takes in the paths in doubt. One that is found in place while most are coming back is `superseded`, since it may only have returned |
| A path has been found in place, but its doubt is lifted only once a later probe finds another away, and none does | Single paths, after 196 s | After 30 s it is swept too |
| The sweep was only slow. After a change of policy it asks each path at four or five hops, as one lane of up to 19, and last in line at the first routers | Seed 902 itself, with no fault: 7 to 15 checks a second, of a budget of 50 | Where a vantage point has few paths it has four times the weight, and books routers as samples do |

With the first fix alone, the real audit still failed on seed 902: 29 paths at an age of 69 s, and falling. That showed the third cause. Four plays of that seed, with 0, 30, 40 and 60 upsets, left these many of that event's paths at about 65 s:

| | Paths left |
|---|---|
| Before | 21, 44, 5, 20 |
| Booking as samples do, alone | 5, 52, 5, 12 |
| Eight times the weight, alone | 0, 15, 11, 13 |
| Both | 0, 21, 0, 0 |
| And no pause while samples press or a path has just come back (not taken: a new event's samples matter more) | 0, 0, 0, 2 |

We took half of that weight, to leave more to the traces of mismatches. The sweep cannot begin before 40 s, and the audit reads its last event at 65 to 70 s, so there is little margin.
**The real audit still failed on seed 902**, on a machine with a load of 100: 2 paths were left at 70 s, of 67 at 40 s. That is now `stays-checked-late`. The table's last row is the next thing to try. Seed 90419 was not run again.

At full size (`bad-day.yaml`, seed 67001, `feeds: own`), the first fix changed no wrong answer, and the same two events were reached. `reach95_s` of the shift and the peering went from 48 and 38 to 56.5 and 45.5, in one run each.
With all three, seed 67003 reached four events of five, and showed one repair as an event. It has no run from before.

## What is left

- A planner that makes no decision at all for 16 s can still be late. The known case is a leader that must first draw its atlas (`pending-when-starved`).
- Shedding is tested for what it leaves out. How much shorter it makes a round on a starved real server was not measured.
