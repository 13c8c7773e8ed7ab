# A window said that every path was back when some were not

**Found by.** Two independent models, testing alerts in 0.1.0 and again after its first fix.

**How it showed.** At first an undone event's paths all counted as back. Later, after a repair of 980 paths of 1,000, `paths_back` was sent and the window never counted
again.

**Cause.** Paths whose whereabouts were unknown counted as back, as nearly all are just after an undo, and a count of zero is final.

**Fix.** A tracked path counts as not back until it is seen to be. The shortcut by a sample is gone.

**Test.** `TestAWindowCountsThePathsThatAnUndoLeftBehind`. It used to expect the path in doubt to count as back.

**Cost.** `PathsNotBack` can fire for a short while after a late undo, and every path of a window's undone events is read.

**Attempts that failed.** The first fix counted only the paths that were seen to be away.

**Afterwards.** An independent model showed that only an event's latest round was read, so a second flap hid what the first had left behind. Every round that began in
the window is now read: `TestALaterRoundHidesNoPathThatAnEarlierLeftBehind`.
