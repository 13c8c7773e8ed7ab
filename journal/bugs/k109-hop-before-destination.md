# A hop that was put in just before the destinations made no event

**Found by.** An independent model testing ordinary incidents.

**How it showed.** A router was put between an edge router and its hosts. All 50 paths changed, and each change was `not_spreading`. An edge router that began
to refuse its hosts made 14 events.

**Cause.** A pure insertion is known by the hop at which it rejoins. Here that is the destination, which no other path crosses, so no sibling seemed to have
moved.

**Fix.** It went with the first planner. A roll call leaves the destination out, and where no other hop was left it samples the paths that go on past the hop
before (`cellsOf`).

**Test.** `TestAChangeJustBeforeTheDestinationsIsOneEvent`, which fails if that cell is taken out.

**Cost.** Nothing.

**Attempts that failed.** None.
