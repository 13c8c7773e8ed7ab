# A trace carried the wrong hops after a doubled one

**Found by** seeds 5417 and 9221 of the simulation's `product`, as an acknowledged trace that was not the stored route.

**How it showed.** A link flapped under a trace, which therefore had one router at two TTLs. The next trace measured only the changed part, met that router, and carried the rest.
The shard could not line that up with its route, so it kept only the measured hops, as a mixed entry. No measurement was lost, but the spliced route stayed until the next trace.

**Cause.** The prober and the shard each chose one of the router's two places, and not the same one.

**Fix.** A route that has a hop twice in a row is traced in full. Marking the first trace as mixed was weighed, but some routers really answer twice.

**Test.** `TestARemapOfADoubledHopCarriesNothing`.

**Cost.** Behind a router that always answers twice, a changed path takes a full trace, which is two to three times the probes.
