# The probe beyond a gap made false changes

**Found by.** An independent model testing the fix for gaps that never healed.

**How it showed.** Behind silent hops and a rate-limited firewall, up to 53 of 60 steady paths got changes. A loop there was traced without end.

**Cause.** Any answer to the probe at TTL 64 started a trace across the gap.

**Fix.** Only the destination's does.

**Test.** `TestARoutersAnswerFarBeyondAGapStartsNoTrace`.

**Cost.** A router that begins to answer far beyond a gap is not noticed.

**Attempts that failed.** None is on record.
