# A damaged log lost acknowledged writes without a word

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** One flipped bit left 64 of 100 exclusions. A damaged manifest had intact tables deleted.

**Cause.** Pebble takes a bad record near the end of a log for a torn write.

**Fix.** A receipt records what each sync covered, and a start checks them before it opens anything. See [Damage](../damage.md).

**Test.** `TestDamageStopsTheServerAndDestroysNothing`.

**Cost.** One `pwrite` for each sync, and one more sync a second.

**Attempts that failed.** Pebble's own sync offsets are blind in the last 32 kB, to a cut and to a missing file.
