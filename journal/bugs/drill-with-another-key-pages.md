# A restore drill with another key paged for every vantage point

**Found by.** A tester, a model, who followed the manual's advice for a drill, with production's `alerts`.

**How it showed.** After 70 s the real pager was told that every vantage point was cut off.

**Cause.** With another key the drill's calls to production fail, so it took itself for the only cluster, and no prober had called it.

**Fix.** The failure is itself the news: a server with another key runs at an old address. Such a restore sends no alerts until a prober has come. It still takes writes, since a restore with a new key may be the real one.

We did not silence every restore that has had no prober. After a true disaster, probers that never come back are worth a page.

**Left.** A drill that cannot reach production at all, or that is given a prober, does alert. The manual says to leave `alerts` out of it.

**Test.** `TestADrillWithAnotherKeyDoesNoWorkUntilAProberComes`.

**Tried and undone.** A second fix held back every alert of a restored cluster until it heard a prober (commit "Send no alert from a restored cluster until it hears a prober"). It also covers a drill that cannot reach production. But a real restore that no prober reaches then pages nobody, and a missed page is worse than a drill's.
