# The page promised checks while probing was paused

**Found by** an independent model, comparing the page with the command line.

**How it showed.** After `pause`, the page said "each checked within 18 min".

**The cause.** The bound holds only while a vantage point probes. The command line said so, and the page did not.

**The fix.** It says that none is checked during a pause, and gives the command line's proviso if a vantage point is offline. It costs nothing.

**The test** is `TestNoPathIsSaidToBeCheckedWhileProbingIsPaused`, in a browser.
