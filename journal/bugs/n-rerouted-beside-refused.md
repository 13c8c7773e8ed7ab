# Beside refused paths, rerouted ones had no new route or a wrong one

**Found by.** An independent model testing the fixes to events.

**How it showed.** A link's failure refused 450 paths and sent 1,350 round. After two minutes about 450 of those had a new route.

**Cause.** The map of routers takes all hops that come before one address for one router. A router that answers its own TTL and refuses the next comes before itself, so it
was merged with the router before it. Every prediction then lacked a hop. It was withheld where the path's check ruled it out, and otherwise served.
A router that answers several TTLs did the same. And a traced dark route could be replaced by a longer prediction that contradicted it.

**Fix.** A hop that follows itself joins nothing, and a path turns only after the last repeat. A refusal's second reply is kept with the route's ending. A prediction completes a dark route only if it agrees with the trace.

**Test.** `TestReroutedPathsBesideRefusedOnesGetTheirNewRoutes`, `TestARouterThatAnswersAndThenRefusesIsNotTheOneBeforeIt`,
`TestARouterThatAnswersSeveralTTLsKeepsThemInAPrediction`, `TestADarkRouteIsNotCompletedByAnotherWay`.

**Cost.** Nothing.

**Attempts that failed.** None. The first guess, that refused paths take all the traces, was wrong.
