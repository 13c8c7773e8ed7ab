# A link that failed slowly made two events, or a new one for its next round

**Found by** an independent model, playing the stories on more seeds.

**Causes.** While only some routers have switched, the first site can be one origin's. That was shown before the whole link was found, or kept the link for itself.
And a link's two address families were kept apart because one had answered after the other's first sign, though the other still had paths then too.

**Fix.** A few origins at the hop of an undone event wait 5 s, and a larger site takes them into the next round. Only a link that was empty at its first sign can be outlived.

**Test.** `TestALinkThatFailsAgainSlowlyAfterItsDetourHadFailedIsReportedWhole`, which failed on seeds 3 and 16 of 20.
