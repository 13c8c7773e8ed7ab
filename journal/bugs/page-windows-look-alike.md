# The page did not say which window allows an outage

**Found by** an independent model, comparing the page with the command line.

**How it showed.** A window with `--allow-unreachable` looked like one without.

**The cause.** The page never read that field.

**The fix.** The table of windows has a column for it. It costs nothing.

**The test** is `TestThePageSaysWhichWindowAllowsAnOutage`, in a browser.
