# A pause split a black hole into two events

**Found by** an independent model, playing the stories on more seeds.

**How it showed.** Probing stopped for five minutes just after a hole's first signs. Afterwards one origin had an event, and the other paths a second.

**Cause.** Sites are tied by the times of their first signs, and the pause lay between them.

**Fix.** A dark link joins an event that is only now being shown, if that has some of its paths and the link has not answered since.

**Test.** `TestPathsThatWereTracedJustBeforeProbingStoppedAreInTheEventThatFollows`, on seeds 4 and 5 of 20.
