# A closed event's routes changed between reads

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** Old and new routes changed or swapped, and only a flap's last round could be found.

**Cause.** They were worked out at each read from the history and the other events.

**Fix.** A closed round is frozen into pages, and every round is kept. See [Facts](../facts.md).

**Test.** `TestWhatWasAnsweredIsNeverRevised`, `TestEveryRoundOfAFlapIsKept`.

**Cost.** Format 2, and disk for the pages. An event of 0.1.0 lists only its last round.

**Attempts that failed.** Reading 0.1.0's closed rounds with the new predictor changed up to 1,032 of 55,000 items, so the old one is kept for them.
