# `servers add` and `remove` reported a change that was dropped

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** The command succeeded, and the roster stayed as it was.

**Cause.** Raft replaces a change of members by an empty entry while an earlier one may be unapplied, and that entry's commit was taken for success.

**Fix.** The call succeeds only when that very entry commits. See [Damage](../damage.md).

**Test.** `TestAChangeOfServersIsNotLostToANewLeadersBacklog`, `TestADeposedLeaderDoesNotConfirmAChangeFromItsOldRoster`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
