# An origin in the graph led to an error

**Found by** an independent model, comparing the page with the command line.

**How it showed.** Choosing a destination AS in an event gave "is not an IP address".

**The cause.** Every kind of node that the code did not name was taken for a hop.

**The fix.** An origin picks the event's paths to that AS. It costs nothing.

**The test** is `TestAnOriginInTheGraphPicksThePathsToIt`, in a browser.
