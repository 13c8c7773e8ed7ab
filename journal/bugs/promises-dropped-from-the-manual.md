# Promises that left the manual without a word

**Found by** a model that compared the manual of 0.3.0 with that of 0.2.0. Some thirty promises had gone in one rewrite, and the changelog named none. A user could no longer tell whether they held.

**Cause.** The rewrite cut for length, and did not first move what still held.

**Fix.** Each was checked against the code, and put back in a few words. All of these hold:

| Promise | Test |
|---|---|
| A retry has the same contents, and no receiver waits for another | `TestARetryHasTheSameContentsAndWaitsForNoOtherReceiver`, which is new |
| A redirect is a failure | `TestFailuresAreFailuresAndTellNoSecret` |
| An alert's labels never change | `TestWhatFiredIsResolvedWhateverBecomesOfItsRule` |
| A covered event pages if it comes again after its window | `TestAWindowEndsOnceAndCoversNoLaterRound` |
| A post-mortem needs no scripts | `TestWithoutScriptsAPostMortemGivesItsFigures` |
| Imports in any order give one history | `TestImportIsTheSameInAnyOrderAndAnyNumberOfTimes` |
| Rows of an inventory that disagree are refused; the longest prefix wins | `TestInventory`, `TestLongestPrefixSurvivesStorage` |
| An empty argument is an error | `flags.txtar`, `operate.txtar` |
| A removal changes no answer about the past | `TestNoRemovalChangesAnAnswerAboutThePast` |
| `backup` waits for leaders | `TestBackupWaitsForALeader` |
| A prober with a full disk delivers from memory | `TestFullSpoolStopsProbingAndLosesNothing` |
| Old orders and frozen traces are dropped | `TestOrdersOfAnOlderTermOrCallAreRefused`, `TestFrozenTraceIsDropped` |

The rules for what a result does to a route, and for doubts, fill two pages. The manual links to the store's notes for them, so that they stand once.

**Not put back.** "An import starts no probing" was never quite true, since a route that an import leaves in doubt is probed. "Files are read in constant memory" has no test, and the manual states the limit of one record instead.
