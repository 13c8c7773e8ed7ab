# Three faults after a repair

**Found by** the planner's own stories, once [a change to traces](true-loop-never-current.md) had shifted their seeds. Each showed in about one play of 25.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| True routes were not current a minute after a rationed refusal had ended | The outage's silence had passed for a ration, so the routers behind it got one trace a second for 30 s | An outage's undo lifts the rations of the hops that it had cut off | `TestAWithdrawalHasAllItsPrefixes` |
| A link's second failure was a new event | Its other hop had been heard between the repair and the first sign of that, so it seemed to have been in use during the failure | A relapse is judged without the last replies | `TestPathsThatAreStoredOnAnImportedDetourAreInTheNextRound` |
| A path's usual route stayed not current after a hole on its detour | Its return had been marked as part of a second event's undone detour | The first route of a path's course is never taken for such a detour there | `TestAHoleBehindAnAddedHopLeavesNoEventOpen` |

**Cost.** A router that really rations its replies must show that again after an outage.
