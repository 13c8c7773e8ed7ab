# Text after a pasted traceroute was read as hops

**Found by.** An independent model testing the clients and connectors.

**How it showed.** `10 packets transmitted ... time 9012ms` turned `reached` into `gap`, and a sentence with an address and a time did the reverse.

**Cause.** Any line with a time in it was a row.

**Fix.** A line with two plain words in a row before its first reply is no row. Non-breaking spaces count as spaces.

**Test.** `TestTextAroundATraceIsNoHop`.

**Cost.** Nothing.

**Attempts that failed.** Requiring each TTL to follow the last was rejected: nine hops and `ping -c 10` would pass.

**Afterwards.** An independent model showed that the first fix dropped real rows with two notes, such as `(AS 65001)`, and still took a bullet for a row. Notes no longer
count, and a star excuses only a numbered row: `TestNotesInARowHideNoHop`.
