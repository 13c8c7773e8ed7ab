# A black hole across imported routes could stay unshown

**Found by** the test for [a longer route's undo](n-longer-route-never-undone.md).

**How it showed.** A router dropped the packets of all 360 paths. All were verified as `changed`, and the event stayed `forming`, on 5 seeds of 6.

**Cause.** An event that begins with an imported route is shown only after four traces that do not look like stale imports. The pool counted a trace only if its site
still wanted changes to learn from, and it wants 60. Sightings count towards those too, and in a large black hole they came first.

**Fix.** An event's first 30 traces are counted whether or not the site wants them.

**Test.** `TestAnEventPastAHopIsUndoneAndItsRoutesBecomeCurrent/packets_are_dropped`.

**Cost.** Nothing.
