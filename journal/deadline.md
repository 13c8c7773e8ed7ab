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

## What is left

- A planner that makes no decision at all for 16 s can still be late. The known case is a leader that must first draw its atlas (`pending-when-starved`).
- Shedding is tested for what it leaves out. How much shorter it makes a round on a starved real server was not measured.
