# A round gave an undone detour as a path's old route, or a return as its new one

**Found by** an independent model checking a record of clients' reads against a mock network's true routes, with faults and without.

**How it showed.** Up to 19 `changed` paths of a round had, as their measured old route, a detour or a dark route that had been undone a minute before.
A few had the route that they had returned to as their new one, or the same route as both.

**Cause.** Five faults in how a round picks its routes from a path's course.

- When a detour failed and both events were undone, only the second detour was marked as undone. The next round stepped back to the first.
- A round that took a change from long before its first sign did not step back at all, nor did one whose path had broken just before it.
- Where triage took the round's own move for a return from the undone detour, the new route passed for the old.
- A trace is saved before triage rules that it is a return. Meanwhile it passed for a move, and a waiting claim made it a proof for good.
- Any undone detour counted as the new route, a later event's too, even if it was the old route.

**Fix.** A detour is marked when its round is undone under another, and every way of finding the old route steps back over it.
A change that may be a return counts only once triage has given it to an event. An undone detour is the new route only while the round has none of its own.

**Test.** `TestAnUndoneDetourIsNotTheOldRouteOfAPathThatBrokeJustBeforeTheRound`, `TestAMoveThatWasTakenForAReturnIsNotTheOldRoute`,
`TestNoDetourOfTwoUndoneEventsIsTheNextOnesOldRoute`, `TestAnUndoneCutIsNotTheOldRouteOfAnEventThatIsNoticedLate`,
`TestAReturnThatAwaitsItsFateIsNoProofAndNoNewRoute`, `TestAReturnIsNoNewRouteThoughItsCheckWasTheProof`, `TestAPathThatALaterEventSentBackKeepsItsNewRoute`.

**Cost.** One more bit in a stored course, within format 2.

**Attempts that failed.** None.

**What is left.** In one record of a link and its detour that failed three times, with an outage of the servers every 20 s, three paths had their return as the second event's new route.
Triage had taken their move onto the first detour for a return, and then gave the true return to that event. The shard goes by those rulings. No fix was tried.
