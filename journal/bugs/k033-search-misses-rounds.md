# Search missed earlier rounds, and the page misled

**Found by.** An independent model trying other people's public bug reports and files on release 0.1.0.

**How it showed.** A search missed an earlier round's addresses and cut its list at 20 without a word. Export CSV ignored a typed filter.

**Cause.** Only a flap's last round was stored, and the page acted on the entered filter alone.

**Fix.** Every round is kept and searched, a cut list says so, and the export follows what is typed.

**Test.** `TestASearchFindsEveryRoundOfAFlap`, `TestASearchGivesEveryRoundAndSaysWhereItsListIsCut`, `TestAPathIsComparedWithItsPredictionInTheRoundThatItWasOpenedFrom`.

**Cost.** Nothing beyond format 2.

**Attempts that failed.** None is on record.
