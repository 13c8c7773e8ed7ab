# A flap past a router that rations its replies made extra events

**Found by.** An independent model testing the core.

**How it showed.** A detour only skipped a router that answered 15 probes a second. Four flaps gave several events, some with the detour as an old route, and the rounds lacked up to a third of their paths.

**Cause.** Returns were stored without the router's hop. Only the route tree could fill that in, and it had been rebuilt on the detour. The next move then left no hop of the event.

**Fix.** The path's course fills in the hop, for a change's old route and when a site gathers its paths.

**Test.** `TestAFlapPastARouterThatIsShortOfRepliesIsOneEvent`.

**Cost.** A site reads the stored routes of the paths that have lately left its hop.

**Attempts that failed.** None.
