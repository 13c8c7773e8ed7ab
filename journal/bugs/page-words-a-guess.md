# The page was surer, or less sure, than the API

**Found by** an independent model, comparing the page with the command line.

**How it showed.** "Moved 788 paths at AS65723" of a suspect; "2 times" on round 2 of 4; "not verified" above a traced route. And never a plain "No", for a gap of 0.1 s at the start.

**Cause.** The API did not say how sure an event's place was. A history began with its first shard, so the others had a gap.

**Fix.** Rounds have `presence`. A history begins with the last of the shards that start together. After gaps that only lead the history, the page says no, and since when.

**Test.** `TestThePageIsAsSureAsTheAPI`, `TestShardsThatBeginMomentsApartLeaveNoGap`.

**Cost.** A history can begin 3 s later.
