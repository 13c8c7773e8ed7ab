# A search's time flipped between two moments

**Found by** an independent model, comparing the page with the command line.

**How it showed.** On a later page of a search, "as of" flipped between two times 30 s apart, and the older was called 10 s old.

**The cause.** The calls that mark a page's paths with their events reported the time of the first rows that they were made for, ever after.

**The fix.** They report their own answer's time. It costs nothing.

**The test** is `TestASearchKeepsNoOldTime`, in a browser.
