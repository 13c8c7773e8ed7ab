# An edit of the watchlist cost other paths their turn

**Found by** a tester, a model. After rows were added, 8 of 20 paths on `30s` went untraced for up to 44 s.

**Cause.** A lap's slots follow from the clock and its number of paths, so an edit moves them all. A slot that moved from just after now to just before waited a whole lap more.

**Fix.** The replaced lap goes round once more. A path is traced in its old slot if it is still listed, has had no trace since the edit, and its new slot is over 5% of the interval later. Slots by a hash of the address would never move, but would bunch, and a cursor would differ between leaders. Neither was built.

**Cost.** At most one more trace for each path and edit, within the watchlist's share.

**Test.** `TestEditsOfTheWatchlistCostNoOtherPathItsTurn`.

**Left.** By reading, a new leader does not know the old slots, and only the latest 32 replaced laps are kept.
