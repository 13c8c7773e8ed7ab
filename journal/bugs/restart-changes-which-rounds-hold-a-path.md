# After a restart, a server stored other routes, or called others current

**Found by** a tester, a model, on real servers: 3 runs of 3 for the first symptom, and 4 of 4 for the second.

**How it showed.** After a clean restart during an outage, one server set an import aside that the others took for the route, for good.
After a restart during overlapping events, it served 10 to 20 of 96 routes as current that the others suspected.

**Cause.** `holdings` finds the rounds that *may* hold a path, and is not stored. A checkpoint rebuilt a looser one: it counted an account's paths twice, and entered those that an undo had only kept in mind.
`reliesOn` and `markRejoined` went by it without asking whether the round did hold the path.

**Fix.** Rules read it only through `roundsOf`, which from cluster version 4 asks each round. A checkpoint also rebuilds it more nearly as it was, for the time before.

**Test.** `TestAReplicaDependsOnlyOnItsLog`. In release 0.5.0 seed 151 shows the first and seed 13 the second: each passes there once that one rule is mended.
