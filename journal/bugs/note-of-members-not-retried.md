# A note of the members was not written again after a failure

**Found by.** An independent model that tested the operator's tools, by reading.

**How it showed.** A prober whose disk was full when the servers changed kept the old list on it, and lost the cluster at its next start.

**Cause.** A failed write counted as done. A server's note beside its data directory had the same mistake.

**Fix.** A prober tries again whenever it is told the members, and a server with its next write, at most every 2 s. Each warns once.

**Test.** `TestMembersAreNotedOnceTheFileCanBeWritten`, `TestTheNoteIsStoredOnceItCanBe`.

**Cost.** One failed call every 2 s where the note can never be written.
