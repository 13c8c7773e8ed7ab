# Paths that were found on a detour were called unchanged

**Found by** an independent model, which also wrote the trial patch.

**How it showed.** Paths that were discovered on a detour became `inferred_unchanged` when the repair brought them to the site.

**Cause.** That state was the default for whatever was left.

**Fix.** They are `superseded`. A path that was traced off an emptied site is reported, whichever event took its change. The event still lacks the paths that have no old route.

**Test.** `TestPathsThatAnEmptiedShardFindsOnADetourAreNotCalledUnchanged`, on 20 of 20 seeds.

**Cost.** A wide event scans its traced, unreported paths each second for three minutes, which has not been measured at full size. [The figures](../claims-and-evidence.md) are in the journal of claims.
