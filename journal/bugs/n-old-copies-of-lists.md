# An old copy of a configured list could still lift an exclusion

**Found by.** An independent model testing the second fix to configured lists.

**How it showed.** Any reload loaded a refused old copy that had a fresh date. After a restore, a replaced copy could lift a network that the newest file had. Networks from
a doubtful copy stayed excluded after it was corrected.

**Cause.** `listsync` chose one copy as the newest, by dates and by who had loaded it, and lifted whatever that copy lacked. Nothing can prove which is newest.

**Fix.** Copies of the exclusions are no longer ranked. Each server remembers its file as it last read it, and lifts only what it saw leave, after the list was last edited.
Any copy that may be new adds its networks. The catalog records them in the same entry, so they can leave again. A `touch` lifts the rest only if the date has moved
since the server warned of that file. The other lists are still loaded whole, but there too a reload of an untouched file is no consent, and an edit that a server
slept through is not replayed after its reversal.

**Test.** `TestOnlyANetworkThatLeftAServersOwnFileIsLifted`, `TestAnOldCopyReplacesNoList`, and `TestNoCopyLiftsWhatTheNewestFileHas`, which passed with 1,500 seeds.
`TestOnlyANewerFileIsSent` had left every server nameless, and had lost the case of an untouched copy that is reloaded beside a load cut short. It has both now, for two kinds of list.

**Cost.** Doubt errs towards excluding. A network stays, with a warning, if it left the file while the server had no disk, or if the server that is reloaded never read a version
that had it. An old copy with a new date, on an empty disk, excludes again what was lifted. Each server keeps its exclusions on disk once more.

**Attempts that failed.** Digests alone, and then digests with dates.
