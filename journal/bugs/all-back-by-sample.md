# "All back: yes" rested on a sample

**Found by.** An independent model that tested the clients.

**How it showed.** `event` said yes of a sample of 739 paths, while `--not-back` listed 13 others as unconfirmed.

**Cause.** The verdict was the same word for a sample as for every path.

**Fix.** A sample gives "probably". Reading every path was rejected: an event may have millions, and `paths --not-back` does that on request.

**Test.** `TestASampleDoesNotSayThatAllAreBack`.

**Cost.** An event too large to read whole never says "yes".
