# A link and its detour that failed again and again lost paths, or had returns as new routes

**Found by.** An independent model testing the core under faults, and then seeded stories in which a link and its detour fail and are mended in varied orders.

**How it showed.** 18 of 80 stories went wrong, and more once the second event had to be whole. A path had its return as an event's new route, or was `inferred_unchanged` though it had moved.
After an election the detour's failure had 228 of 900 paths. The link's event closed as `undone` while the link was down. The detour's closed as `settled`, and so got a new id when it came again.

**Cause.** Three records say which detours a path is on: the planner's list for the path, the marks on its course in the shard, and what a new leader reads from those.
Each was right for one round of two events, with every path traced on both detours.

| Record | What was wrong |
|---|---|
| The list | An event that a path had gone home from stayed on it, and later gave a change the wrong start. A later round took over the top entry, whichever event's that was |
| The marks | A return from the second detour to the first was not marked when the first was undone, and passed for the old route of its next round. An event that was never shown wiped another's mark |
| Placing | A path that was stored on an undone detour was taken to be home, though a later round had it. So was one whose only trace showed both moves |
| Returns | Leaving the detour was taken for the undo of the link's last round, though the next was open. The link's own move was taken for a return from the second event |
| Homes | The detour passed for the home of the link's next round, if the second event had closed a moment after that began |
| A new leader | It did not know which hops an open event's paths had joined, so it looked for no untraced path on a failed detour. It took paths that were still on the first detour to be on the second |
| Echoes | Paths that went home within 40 s of the detour's failure made it an echo of the undo |

**Fix.** Each of those. A new leader reads the hops from the ledger's traces, and only returns that begin within 15 s make an echo.

**Test.** `TestALinkAndItsDetourKeepTheirEventsHoweverTheyFailAndAreMended`. Each of its stories failed before.

**Cost.** None was measured. On 104 fresh seeds of three small scenarios with flaps and overlaps, no count of wrong answers rose. There were 197 duplicates against 184.

**Open.** About 1 story in 100 still leaves up to a few percent of the paths out of a later round, when it comes within seconds of an election or of the second event's end.

**Attempts that failed.** Marking every return that avoids a round's sites. The way home avoids the second event's.
