# A change that nobody could sample stayed `not_spreading`

**Found by** a tester, a model.

**How it showed.** A link's first change was saved, and the probers were then down for 25 s. The event that followed had all 60 paths. But that change still named no event, and the paths across its zone read `not_spreading`.

**Cause.** A change gets its fate within 30 s, whether or not a sample could be taken, and a fate was written once.

**Fix.** Triage remembers the changes that a gap cut short, for three minutes after it. Once an event has proved that very move on the path, the history is revised to name it. The planner reads the row and logs it, since applying an entry may not read one.

**What failed.** Revising only when an event took the renewed change missed some in 2 of 8 plays. There the event had proved the path by other means.

**Test.** `TestAChangeThatWasDismissedWhileNothingWasProbedNamesItsEventLater`.

**Cost.** It begins at cluster version 4. A vantage point remembers 256 such changes.

**Left.** Until the event comes, the change still reads `not_spreading`, though no sample was taken.
