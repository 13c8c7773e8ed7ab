# Two builds made different events of one log

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** One log left an event `merged` in one build and `undone` in another.

**Cause.** Events were grouped by heuristics inside the state machine.

**Fix.** The catalog's leader groups, and logs the outcome. A log of format 1 is replayed by the frozen old rules. See [The catalog](../catalog.md).

**Test.** `TestOnlyTheLogChangesAnEvent`, `TestALogInFormat1GivesTheEventsThatItsReleaseMade`, `TestReplicasAgreeWhereverTheyLeftFormat1`.

**Cost.** 1,200 frozen lines, and the upgrade from 0.1.0 stops all servers at once.

**Attempts that failed.** Numbering the converted events afresh made the numbers depend on each replica's last checkpoint.
