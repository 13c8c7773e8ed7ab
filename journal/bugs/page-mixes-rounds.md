# The page showed one round's rows under another's count

**Found by** an independent model, comparing the page with the command line.

**How it showed.** On the second page of a flap's paths, the next round's count and CSV appeared over the first round's rows.

**The cause.** A page's token stays with its round, and the address named no round, so all else followed the latest.

**The fix.** Turning a page puts the round into the address. The cost is that the view then stays with that round until the reader chooses another.

**The test** is `TestALaterPageStaysWithItsRoundWhenTheEventHappensAgain`, in a browser.
