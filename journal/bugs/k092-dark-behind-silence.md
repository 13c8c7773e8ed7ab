# A dark route with two silent hops after it never healed

**Found by** an independent model testing the prober.

**How it showed.** A destination behind two hops that never answer came back from a reboot. Two minutes later its route was still `dark`, and current.

**Cause.** The watch asked only one or two TTLs beyond a dark end. The present planner traces such routes again, ever less often, so the script passes.
But after a long outage those traces are five minutes apart, and a trace that was set aside or heard nothing ended them.

**Fix.** In its turn, a dark route is asked just beyond its end and then with TTL 64. Whether a route is tried again goes by the stored route, and not by the last trace.

**Test.** `TestADarkRouteBehindSilentHopsHealsInItsTurn`.

**Cost.** Two probes in place of one for the turn of a dark route.
